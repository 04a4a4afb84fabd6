# The independent check

Models that had read neither the product nor the lab wrote it from the documents. [Its manual](../tests/independent/README.md) gives the rule
for each promise. This page has what it taught.

## The method, and why

Real sockets on both sides record all that they send and get, taps record every packet's headers at four places, and one or two faults begin each second.
The rules then judge the record, and a breach is told packet by packet. Each part of that came from a failure of the check itself.

| Lesson | How we learnt it | So |
| --- | --- | --- |
| A check that passes may be blind | The first sent short messages, lost no packet and never stopped a gate alone. It passed. Streams, loss and delayed handshakes then found a dozen faults | Each rule must catch a forged breach, and plain Maglev must fail |
| Excuses hide the size of a fault | The rules excused 813 of the 905 handshakes that 0.3.0 lost, because its documents did | A caveat that excuses a breach is a fault to fix. Those for old cookies and missed lookups have gone |
| Rare faults need a plan of their own | In 0.3.0 two servers accepted one connection in 1,200,000 with occasional floods, and one in 39,000 with constant ones | Five plans of faults, each dense in one kind |
| A seed does not fix the interleaving | Seeds that had failed passed when run again | A second run clears nothing. A mended rule is tried on the record that failed |
| A starved test bed looks like a broken fleet | Two trials on eight cores held packets in the lab's router for up to 1.7 s. Two on one link made it drop 50,000 packets and put the clocks 20 ms apart, which broke seven rules. Two of those were about connections that a server lost; in the two stories that we read, only the clocks were at fault | One trial to a machine or link. The verdict gives the router's delay and the link's losses, which excuse nothing |

**Separate kernels.** On one machine every backend shares the phones' clock and the kernel's secrets. The lab's `run` spreads over machines, but only with its own phones and checker.
So each machine starts a whole lab, crashes the nodes that are not its own, takes the first machine's keys, and routes the missing addresses into a VXLAN tunnel. Each plays the faults of its own nodes from the seed.
Installing the fleet ourselves would have meant a second router, flood and set of faults.

## What it found in the product

In 0.3.0, 5 of 12 trials passed: 905 handshakes were lost, and 42 connections were accepted by two servers. Each earlier round had patched such cases and found others, which is why
[the gate was replaced](gate-without-a-copy.md). Since then no trial has seen a covered connection reset, closed early or given a wrong byte, or a lost change. These are the rest.

| Finding | Cause | Outcome |
| --- | --- | --- |
| A connection that a deadline had closed was opened again 52 s later, by its phone's first segment | The table of closed sockets had overflowed, and after a flood a cookie passes alone | [Spent cookies](spent-cookies.md) have a table of their own |
| After a reboot and a flood, a silent phone was accepted afresh (3 in 18 trials), or hung for good | An earlier boot's cookie passed, or half passed | Boots are counted on disk, and a stamped segment with a void cookie is reset |
| With stamps off, a first segment 13 µs behind its handshake's ACK was dropped | It came on another core, while the socket was being made | It waits for the socket |
| That wait went round the device 1,600 times for each phone, while a firewall dropped the port | It had no bound but time. We noticed because judging took minutes | 100 turns at most |
| A phone that lost its ACK and first segment waited 10.4 s, though its second arrived twice | Only the first proved the cookie | Any of the first flight does, while the gate remembers the SYN |
| A segment whose ACK was 173 KB old was dropped | The gate's bound was tighter than Linux's | The next segment may lag 16 MiB |
| A balancer with 2% of a core used an old set for 3.0 to 3.5 s, in four trials | Building a table took it seconds | When its ticks are late it deals a plain table by weight, at once |
| In a small flood, a new phone's ACK was dropped with no lookup | Its backend had just fallen ill, so it was no longer the table's choice; or the port's last phone's RSTs had taken its flow's lookups | The former choice counts as likely, and RSTs count apart |
| After all balancers had restarted in a flood of 15,000 flows in 4 s, one dropped phones without stamps (2 trials) | For tens of milliseconds it lacked their claims, and the flood had used up the 1,000 lookups a second for what nothing speaks for. A connection too young to be claimed met the same | Up to 5,000 a second now all get a lookup. A larger flood still gets 1,000, since more would go to fakes. Waiting for the claims would not have helped the young, nor a balancer that is needed |
| A stamped phone lost its tries while its gate's process was down | The tracking entry of its port's last call outranked a silent gate's stamp. That backend bounced the packet, and the lookup needed the process | After that bounce the stamp is followed |
| A gate repeated 12 to 22 more SYN-ACKs than its budget, in two trials | Behind a firewall, each try of one phone passed for a new connection and earned repeats | A handshake that makes no socket earns none. Reading on, we found that a pause let earnings pile up too |
| Seven SYNs went to a gate that had been dead for 2.6 s | They came in the millisecond in which a paused peer woke, so we take them for its backlog, which a relay passed on | A relay places such a SYN again |
| A balancer that had just started sent one SYN to a blocked backend | The router had not noticed a restart of 0.27 s. Until a gate has answered none is well, and health was then ignored. A unit test shows this; the record only fits it | Until it has caught up, only gates that are well get SYNs. One that comes in the first moments is dropped |
| A gate counted 6 connections too many for 8 s, once | A census counted sockets that had sent their FIN, and their end gives no notice. At 70 closes a second and a round trip of 0.1 s that is 7. The record had gone, so a unit test is the evidence | They are not counted |
| On an overloaded machine, two packets vanished behind a balancer with no lookup, 1.4 and 2.3 s after their gate was back | Probably neither needed one, since one had a stamp and the other a cookie, and the machine dropped them. Not proved | Not seen on a quiet machine |
| A balancer that reached only its router stayed in ECMP, and phones waited 27 s | Nothing withdrew it | It withdraws when it hears nobody else |
| A phone without stamps hung while another backend was down | Its port had last been used there | Fixed |
| A gate answered nothing for 1.8 s | It waited for the kernel's network lock | [Fixed](gate-wiring.md) |

## What it found in itself

Each of these rules failed a trial by misreading its record, or by demanding what nothing promises. Each was narrowed to its exact case. A second reader found the one for forced removals too loose, and tightened it.

| The rule took | But |
| --- | --- |
| A server that never learnt of its phone's abort for a lost RST | The RST arrived ahead of a byte, TCP challenged it, and the next phone had the port. The fleet must still deliver it, and explain each missing byte |
| A forced removal for a deadline | Its RST must arrive, but the phone's challenge has nowhere to go |
| A gate for the source of a change | It was itself cut off 20 ms later |
| A packet to have reached its gate when the router sent it | A starved balancer held it for 1.6 s |
| A repeated SYN-ACK for the answer to a new SYN | It only had a new cookie |
| A bounced SYN for its copy, which another balancer had | A paused balancer had let it go |
| A copy for a lost try | A starved balancer had held it until its bytes were acknowledged and its connection had ended |

Our wrong guess: a RST that overtook its own data was laid to the gate's merging of uploads. The captures showed it at the balancer, where a lowered MTU had sent the full segments through the threads.

## The last trials

Of 68 trials on this release as it changed, 41 passed; the tables above are from the others. They ran on 8-core AMD EPYC virtual machines, at first two to a machine.
After the last of those fixes 12 new seeds ran, one to a machine or group of three. Ten passed. The other two were on three machines at the full load, and the link between those dropped packets:
once in the final check's burst, which the captures showed, and once with 63 readings of the clock slow or lost, whose breaches we did not read. Tunnels are now paced, and such trials have half the load. One of the ten was such a trial.

The other nine, one of them on three machines, had 952 faults:

| Promise | Evidence |
| --- | --- |
| 1 | 433,695 connections, 1,075,167 answers and 4 GB of streams, with no reset or wrong byte. The longest wait that nothing excused was 7.0 s |
| 2 | 525,028 calls during a drain, none to that backend. 19,806 closed at a deadline, the latest 3.9 s after it. 22 deadlines passed without a quorum, and 17 undrains went unheard |
| 3 | 8,758 phones sent after their backend's crash, and no packet strayed |
| 4 | 353 changes, none lost. An old set was last used 1.7 s after one |
| 5 | The worst of 48 shares was 3.5% off, and every phone connected within 10 s |

Then 45 more seeds ran, most of them of the plan with all faults, while the five findings from the restart in a flood on were mended. Ten of 12 passed, then 10 of 13, 12 of 17, and 3 of 3 with every fix.
Some of the middle 30 shared their machine with idle labs that we had left running by mistake. Of the ten that failed, six had one of those findings, one of them with TCP's backoff too. One was on an overloaded machine,
and three were a rule's reading: the copy above, a SYN-ACK that a crashing host's diary missed, and a change whose only source, its own gate, was down while a balancer was cut off.

It also paid to list every lost try that no fault explains, whether or not a long wait followed. A trial fails only when a second fault meets such a loss, so the list shows a cause trials sooner.

On two cores the full load fails with hundreds of long waits, since the check's own programs fill them. At 0.3 of it, six trials of six held every rule.

## Twenty-four new seeds

On `decda25`, after the last product fix, twenty ran on a machine each and four across five machines at half the load. **Twenty-three passed every rule.** One of the four lost a machine, gave no verdict, and passed when it was run again.
They had 2,385 faults, 1,035,877 connections and 880 changes. No covered connection was reset or given a wrong byte, and every phone connected within 10 s.

Seed 3669233373 (`--faults all --engine xdp --stamps switch --rtt-ms 100 --loss 0.02`) broke two rules, once each:

- A phone waited 10.3 s. Five tries were lost at a balancer with 2% of a core, the sixth in a crash of four balancers, and TCP's backoff did the rest.
- A balancer dropped a segment without timestamps and made no lookup, 1.2 s after an ACK flood had ended. It had started 7 s before, with an empty disk, while that backend's data port was blocked. The next try arrived 1 s later. Not traced.

## What can still fail

**TCP's backoff.** The limit of 10 s excuses nothing that a balancer suffers. A phone without timestamps came out of two outages of its backend with a timeout of 16 s, sent into a 0.4 s crash of all four balancers, and waited those 16 s.
No balancer could have helped, but the limit is the lab's too, and stays. Three tries that each meet another fault do the same, as in one of the last 45 trials.
The fleet itself is soon back: in six losses of all balancers, the first carried packets 0.08 to 0.34 s after their start.

**A first try in a flood.** Over 5,000 fakes a second, a balancer that lacks a phone's claim may drop one, if the phone has no stamps. The check's floods are smaller, unless two overlap.

**A lost state folder.** A backend that reboots without it can accept an old cookie after a flood, for one silent phone in 512. The rule no longer excuses that.

## Not covered

Silences of 30 minutes and the 10-minute deadline, since a trial lasts two; floods beyond capacity; fleets large enough that balancers share the watch over gates; phones other than Linux's;
BGP; and upgrades, key rotation and restores, which the system tests have. On separate machines all balancers still share one kernel.

## One seed, many times

The seed fixes the faults, but not how they interleave, so one pass of `make test` says little. After that test had failed once, its seed ran 76 times, up to three at once and mostly on a busy machine.

| Build | Runs | Failed |
| --- | --- | --- |
| a1c4764 | 9 | 6: [a repeated SYN followed a dead gate](bugs/repeated_syn_follows_dead_gate.md) |
| 15158a8 | 20 | 1: [a balancer was ready before it had taken over](bugs/ready_before_taking_over.md). 1: [a silent gate held up a reset](bugs/former_gate_stops_resets.md), which is still open and now excused |
| b12db3b and 7e85ae9 | 47 | None |

Twelve new seeds, 7001 to 7012, then ran on e1f10c0, three at once and beside other tests. **Seven passed.** None broke a rule on resets, strays, bytes or changes.

| Seed | Broke | What the stories show |
| --- | --- | --- |
| 7001, 7003, 7008 | `unanswered_handshakes_are_repeated`, 4 times | In the first of each, the phone's ACK was lost and its backend was drained within a second. A draining gate repeats no SYN-ACK, lest it connect a new phone. The rule and that fix disagree, and neither has been changed |
| 7003 | `waits_are_short`, once | 10.3 s: tries met a starved balancer and then a crash of four |
| 7007, 7009 | `waits_are_short`, 8 times; `tries_are_lost_only_to_faults`, 81 times; `streams_keep_moving`, 3 times | The two ran together, and the lab's router overflowed. That the machine also lost the other tries is likely, and not proved |
