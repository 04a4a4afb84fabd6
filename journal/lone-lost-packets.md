# Single packets that the independent check lost in no fault

## A reply, as the first lag began

A deadline's RST left its backend and never reached its client. A trace of the kernel's drops showed that the lab's
fabric had found no route to the router's own address, 23 µs after the backend's tap saw the packet.

Our first guess was a race with the routes of balancers that were booting. But none of 8.6 million lookups failed while such routes came and went.

The trial's first lag had just begun, and had given the fabric its first routing rule. Linux keeps local routes in the main
table until then. As we understand it, it moves them out a moment before lookups begin to consult the rules.

| A local address is looked up in a loop while a rule is added | Runs in which a lookup failed |
| --- | --- |
| The namespace's first rule | 3 of 5 |
| A rule was added and deleted before | 0 of 5 |

The trial now does the second before any client connects. Other labs do not, since rules slow every packet a little.
A gate's first start on a real host adds such a rule too, and may cost that host a packet.

## Clients' packets, between the router and a backend

This was [the balancer's own doing](bugs/late_hello_costs_a_packet.md), which we found much later. Two whole runs of the tests lost six and four tries that the router had sent to a healthy balancer, some of which
needed only XDP. In the first, their neighbours arrived within microseconds, and one of the six fell in a long wait and so failed the check.
The serial numbers of the balancer's lookups show that it never began one for that packet.

Three later trials lost none, none and one. The [XDP dispatcher](network-lock.md) was full in those, and the two that were traced showed no failed allocation and no XDP error.
The test machine initialises its memory only when that is first needed, and had stopped doing so by then. So we wrongly suspected the page
that a veth allocates for each XDP frame, whose lack it does not log.

## The other failures of those trials

Seventeen trials ran on that busy machine after the dispatcher was filled, while these fixes were being made. Eleven passed.

| Trials | Breach | Cause |
| --- | --- | --- |
| 1 | A lost RST | The first routing rule, above |
| 2 | A stream was cut short | [A lower MTU](lower-mtu-ends-orphan.md) |
| 1 | A stream halted for 10.1 s | The trial's own loss had left a client without timestamps a timeout of 3.3 s. Its next two tries each met a balancer's fault |
| 1 | SYNs to a dead gate, and a share 18.6% off | [A new balancer's offers](bugs/new_balancer_offers_syn_to_dead_gate.md). And a rebooted backend got no clients for 6 s while the controllers were down. Its gate had taken 2.4 s to start, so we infer an [unconfirmed boot](unconfirmed-boots.md) |
| 1 | SYNs to a backend behind a firewall | All four balancers crashed, and one was cut off from the gates as it started. Being needed, it took traffic without having heard any, and learnt of the firewall 0.45 s later |

For the last of these, a needed balancer now stops waiting for overdue gates only once it has reached at least one. Otherwise it waits until they are silent, about 0.5 s longer.
Waiting until it had reached most of them would be safer still, but in a large fleet with half its gates dead that could take many seconds. A unit test holds the rule; we did not force the case on the real programs.

The halt and the share can recur. The checks are unchanged. With every fix but this last, and [quicker starts](verifier-time.md), the default seed passed 16 trials of 16, two at a time on seven cores each.

## The halt and the share

We know no cure for either. A phone whose timeout is 16 s waits that long for a try that met a crash of every balancer, and [a prompt does not shorten it](bugs/backoff_lengthens_a_cut.md).
And a balancer [cannot tell](bugs/unconfirmed_boot_gets_no_share.md) an unconfirmed boot from an old disk. Both have marked tests of their own.

The default seed comes close to the second in most trials. In one, two backends booted 1.0 and 0.4 s before all controllers were killed for 6 s, and both happened to be confirmed in time.

We wrote [a patch](experiments/allow-backoff-and-boots.patch) by which the checker leaves out these two things, and took it back. Clients do wait and shares are off in those cases, so it made the check weaker and the fleet no better.

## A burst that went stale

One trial lost 51 segments of one two-way stream without timestamps, which was moving about 20 MB a second each way.
They had gone to a lookup, as we infer because later acknowledgements had overtaken theirs and moved the tracking entry on. The balancer asked 13 ms later.
By then the server had sent 267 KB more, the gate answered "unsure", and the packets were dropped. TCP had repeated them within 15 ms.

The check passed, since it looks only at tries before a long wait. It would fail if the same transfer then met an outage, and it has no excuse for this.
We left the gate alone. Owning a segment whose two numbers both lag would raise the odds of a chance match, to deliver bytes that have been sent again.

## Just after a pause

This is not traced. In two trials a balancer that had been paused for 1.07 s dropped 1 and 11 segments, between 0.25 and 0.45 s after it resumed. All were from clients without timestamps, and no lookup was seen for the three that we followed.
Their next tries arrived. Another balancer had just been killed each time, so we suspect the room for lookups. The check would fail if such a try were part of a long wait.

## How often, in 0.6.1

Sixteen runs of the test had the fix for late hellos, on six cores that other tests shared, at a load of 60 to 150. All passed. Four of them ran with the patch above.

| Way to fail | Nearest miss | Limit |
| --- | --- | --- |
| A try lost to a late hello | None. In one more trial 6,223 packets left while a hello was overdue, and no try was lost | |
| TCP's backoff | 5.0 s | 10 s |
| An unconfirmed boot | One run, 7.1% | 10% |
| A stale burst; losses after a pause | One run; two runs. None was in a long wait | |
