# Seeing every stray without looking at every packet

The lab must say where packets went without believing the product, at 400,000 packets/s, on the cores that the product
also needs. Figures are from a 32-core AMD EPYC virtual machine that was shared with other work, so read them as ratios.

## Strays

A stray is a crashed backend's packet on its way to another host. To know one, something must hold each connection's
5-tuple, sequence numbers and backend, and see what each balancer sends.

| Option | Verdict |
| --- | --- |
| Capture all that balancers send, and join it with the connections afterwards | Not built. It writes 24 bytes for every packet: 98 GB for Kestrel's peak over 680 s (calculated) |
| An eBPF filter with a map of crashed backends' flows | Not built. Loading it takes real root, and somebody must fill the map on every machine at the moment of each crash |
| The router writes the connection's backend into each packet | Chosen |

The router already sees each SYN-ACK's sender. It puts 24 bits of that address into the phone's packets, in the hop limit
and the IPv4 identification or IPv6 flow label, which neither the product nor TCP reads. A classic BPF filter in the fabric
compares those bits with the tunnel's outer destination. It needs no state and no news of crashes, and works across
machines. Only packets that are going to the wrong backend reach the observer; the checker decides later which of those
backends had crashed.

At 100,000 packets/s the observer took 0.011 of a core, in a run of the `previous-owner` rival with 31,720 strays. If its
ring ever overflows, it fails the run: a missed packet could have been a stray.

## The first stray that it found in Windhover

One run of `backend-faults.toml` on an overloaded machine showed 1 stray, and the next showed none. Our first guess was a
stale tracking entry on a reused 5-tuple. But the clean run had no misdirected packet at all, crashed or not, which pointed
to something that only delay brings on: a SYN that is sent twice. `syn-races.toml` forces that, and gave 16 strays.

The records had one shape. A SYN reached two backends. The winner crashed and the phone gave up. The loser repeated its
SYN-ACK, the phone answered with a RST, and a lookup rightly found the loser's half-open socket. That RST has the crashed
connection's 5-tuple and a sequence number inside it.

It harms nobody, and the router could have been taught to excuse it. We changed the gate instead, because the promise is
stated in 5-tuples and sequence numbers, and anyone else's capture would count it too. Dropping the RST was no option: a
phone that reuses the 5-tuple needs it to clear the half-open socket. A lookup holds all that a bare RST says, so the gate
now rebuilds the RST from the lookup and answers "not mine". The scenario then gave 0.

## Propagation

Reading the set's counter off real packets would have the filter pass them all, and says nothing about an idle balancer. So
the first router sends each balancer a SYN every 20 ms. Its TCP checksum is wrong: a balancer places it like any other, and
the backend's kernel discards it, so it counts towards no share and holds up no drain.

As a check, a rival, whose only source is the control plane, was given a `lag` of 1 s. The lab measured 1,026 ms.

The weakness is that the counter in the tunnel header is the balancer's own word for which table it used. A balancer that
lied would still be caught by `new_on_draining` or `worst_share_error`, but not by this row.

## What the router costs

Mean cores of three routers at 80,000 packets/s from phones, two interleaved runs each. This includes the fabric's
forwarding and the phones' TCP input, which the kernel runs inside the router's system calls.

| Design | Cores |
| --- | --- |
| Each router in its own namespace, relaying the replies that gates send to the wrong one | 2.49, 2.50 |
| An nftables rule in the fabric readdresses replies to the phone's router | 2.22, 2.06 |
| And routers live in the fabric, which saves a veth each way | 2.01, 1.97 |

The first design's profile was flat: 94% in the kernel, and nothing above 2.2% but waking other processes, at 16%. Following
flows in the router took 2.3%. So the remaining lever is larger batches, by making each round of the router last longer:

| Shortest round | Router cores | Median added wait |
| --- | --- | --- |
| 150 µs | 1.94 | 1.0 ms |
| 500 µs | 1.72 | 1.7 ms |
| 1 ms | 1.45 | 4.3 ms, on a busier machine |

We took 250 µs. The lab has to resolve waits of 10 ms, and a router that is short of time makes larger batches by itself.

## A tail that was the lab's

A graceful stop seemed to cost 30 ms at p99.9, against a target of 10. But messages that were never moved waited as long, and
a real-time thread on each core was never more than 3.4 ms late, so it was neither the stop nor the host. The runs here are a
quarter of `graceful-patch.toml` on 8 cores, one each.

| Lab | p99.9 of the moved wait, ms | What the waits showed |
| --- | --- | --- |
| One router for 25,000 packets/s | 98, 258 | 93% of messages slow at once, rising and falling over seconds: one queue |
| Two routers; four | 34; 52 | Spikes 256 ms apart |
| Three, and no keepalives | 7 | |
| Two; three, with keepalives spread, on a busier machine | 13; 16 | |

- **A router is full at two thirds of a core.** The scheduler's trace had it running for 5.8 s of 9 and preempted for 3.0 s, by
  the processes that it had just woken, while 40% of the cores were idle. The plan now has a router for each 12,500 packets/s on one machine, not 30,000.
- **Keepalives came in volleys.** The kernel rounds a 10 s timer to 256 ms, and all our phones share one kernel. Each volley
  was hundreds of unstamped packets, most needing a lookup. Real phones share no clock, so the router now holds each keepalive for a random
  part of 256 ms, and drops it if the phone has spoken meanwhile.

At full size on a quiet machine, three interleaved runs each, the two changes took the figure from 14.2-15.7 ms to 5.0-6.3 ms.
The product did not change.

## A million connections

With XDP, the balancer, the gate and the server's TCP input all run inside a router's `sendmmsg`, so too few routers hurt most
there. A quarter of `million.toml` on 8 cores reached 54,291 of 100,000 packets/s with four routers, and 99,362 with eight.

After that the profile is flat: a third under `sendmmsg`, an eighth each under the TUN's `write` and the sockets' `send`, and no
function above 5.2%. What can be saved is waking. Cores at 100,000 packets/s with one backend, one run each:

| Work gathers for | Routers | Servers | Phones | Added wait, median and p99, ms |
| --- | --- | --- | --- | --- |
| 250 µs, in routers | 3.85 | 1.09 | 0.99 | 12, 76 |
| 1 ms, in routers | 3.51 | 1.10 | 0.94 | 3.6, 29 |
| **2 ms, in all three** | 3.22 | 1.01 | 0.81 | 7.7, 13 |

The lab does this only at 100,000 packets/s and more, and for a tenth of the shortest round trip at most, so the scenarios that
measure a failure's wait are untouched. The first try stalled for minutes, because a server accepted one connection a turn.
Running phones and servers under `SCHED_IDLE` raised the rate of an overloaded run but still left waits over 10 s, and was dropped.

## Sockets that did not scale

The socket benchmark stopped at two threads, and so did its bare forwarder. We suspected its few source ports and its sinks. But it
needs four cores for each thread, and had run on a machine that was full. On an idle one the same harness gave 0.19, 0.37, 0.71 and
1.30 M packets/s for 1, 2, 4 and 8 threads.

## A router's own stall

A router that is descheduled for 300 ms must not conclude that every balancer has died. It reads all waiting greetings
before it judges, and counts no more than 50 ms of silence for any one round, in case the balancers were stalled with it.

## A machine's share of Kestrel's peak

Large runs had been planned at 42,000 packets/s for a machine of 8 cores, and the aim was 85,000. The machines below were virtual, with 8 cores (AMD EPYC, Linux 7.3), on
shared hosts. The tunnel's part is in [lab-tunnel.md](lab-tunnel.md).

### The floor

A profile of the finished lab, with four "machines" on one and 100,000 packets/s over 150,000 connections. No function is above 5%, and those at the top are the first to touch a socket or wake a process.

| | µs for each phone packet |
| --- | --- |
| TCP at both ends: send with the gate's way out, receive, `recv`, epoll, timers | 25 |
| The gate's way in, and the route lookup that follows it on the backend | 8 |
| The product's processes and etcd | 6 |
| The lab: routers, tunnel, devices, and the phones' and servers' own code | 34 |

So the floor is about 39 µs, over half of what is spent. The 190 µs of the old plan was never the cost: it had a margin, and the network between 86 machines.

### Before and after

[two-shares.toml](experiments/two-shares.toml) on three machines, in turn, three runs each. All passed. The product changed a little too.

| | Before | After |
| --- | --- | --- |
| Cores of all routers; chat servers; phones | 3.05-3.17; 2.51-2.57; 1.35-1.40 | 1.90-2.01; 1.74-1.81; 1.21-1.26 |
| Busy cores of a machine with 85,000 packets/s | 6.4-7.0 | 4.5-5.6 |
| Added wait, median; p99, ms | 26-44; 397-999 | 31-32; 45-61 |
| Opening 260,000 connections; the whole command for 30 s of scenario | 28 s; 90 s | 20 s; 70-72 s |

That is a quarter less CPU, and **not a half**. The balancer's machine got no cheaper. The second row is rough: the kernel samples it every 4 ms, and the lab's
rounds are now multiples of that. A profile at another frequency gave 5.5 in one run. With all four "machines" on one, the old lab reached 84,715 of 100,000 packets/s and failed, and the new one passed.

### Each change

One run each, at 100,000 packets/s on one machine. Whole-machine figures moved by a tenth between like runs, so small gains are read from the profile.

| Change | Gain |
| --- | --- |
| Work gathers for 8 ms, not 2. Between machines we took 8 for phones and servers, and 4 for routers | 7.9 to 7.35 cores |
| Then 4 routers, not 8. Between machines there is now one for each 25,000 packets/s | 7.35 to 6.6 |
| Routers and the tunnel exchange bundles, so a router runs no balancer or gate | Routers 1.58 cores at 85,000, 1.15 at 99,000, with the two rows above |
| Replies enter the tunnel at their backend's device, and the observer skips the tunnel's | Rules and the observer's filter: 0.33 to 0.08 |
| A router prefetches a batch's flows | 0.10 to 0.02 |
| Servers' epoll is edge-triggered, and clients are in an array | Epoll 0.20 to 0.15 |

| Loser | Outcome |
| --- | --- |
| CUBIC for phones and servers. The machines' default was BBR, and we blamed its pacing timers | 7.11 and 7.92 cores against 7.03 and 7.86. The timers were retransmissions, after a full ring's drops |
| Coalescing a balancer's device, by `gro_flush_timeout`, switched every 3 s within one run | Off 5.9-6.7 cores, 100 µs 6.3-6.7, 300 µs 6.0-6.6 |
| io_uring for the phones' TUN devices | Not built. Entering `read` and `write` was 0.09 of 6.3 cores. The rest is the packet's own work |
| The router's path in BPF | Not built. It must hold each packet for up to 150 ms, and its own code is under 3% of a machine |

## Fakes

A router's thread built each fake and sent it by itself, at 20,000 a second. `eighth-under-attack` needs 1.25 million at each balancer. Now a router only sends an order, "so many
for this balancer", to that balancer's machine. There 64 fakes of one size are one datagram until the kernel cuts it up at the device. So the router still decides by its hellos, and partitions still apply.
The sender waits while its last datagram is queued, at a low priority, and what is 500 ms late is left out of `flood_flows`.

| [one-under-attack.toml](experiments/one-under-attack.toml), one run each | Fakes sent, of 22.5 million | Cores of the balancer's machine |
| --- | --- | --- |
| With the gates on the same machine, and 10,000 real packets/s | 8.2 million | 7.4 |
| A machine of its own, and a queue for each core | All | 5.3, of which 1.2 from XDP to the tunnel |
| And unmarked packets enter the tunnel at the balancer's device, with 125,000 real packets/s | All | 5.3, of which 0.8 |

A fake costs about 2.3 µs there, a fifth of it in the balancer's program. Most of the rest is the veth, which copies a socket's packet before XDP may see it. We wrote a sender that makes XDP frames with
`BPF_F_TEST_XDP_LIVE_FRAMES`. Our kernel refused it, so it never ran and was dropped.

## Queues before a balancer

One queue is served by one core, and on one machine that core also runs the gate and the server's TCP. Its ring of 256 overflowed: 944 connections waited over 10 s at 100,000 packets/s on two balancers,
and one machine's share of `flood-aftermath` failed while half idle. With eight queues, and a queueing discipline in which hellos go first, that share passed.

That made two faults of its own.

- **Lost hellos.** XDP sends back into the ring of the core that ran it. A core that served several queues filled that ring faster than it emptied: 23,262 drops and a false withdrawal in 30 s. With each core
  tied to one queue there were none in the next four such runs.
- **A longer tail.** A router now always runs what follows its packets, and the processes that it woke took its core. We first blamed the disk, and moved the writing of the ECMP file to another thread, which did not help.
  Routers now have the tunnel's priority. The p99.9 of a quarter of `graceful-patch.toml`, once on each of three machines: the old lab 9, 19 and 15 ms; the new 16, 76 and 15; with the priority 4, 19 and 13.

Routers were also seen to stand still once for 150 to 500 ms, in four runs of about twenty, while phones did not. We did not find why. They still write their records to disk in their loop.

## A slow machine

| What slowed it | What went wrong | Change | Waits over 10 s, one run each |
| --- | --- | --- | --- |
| One machine of `two-shares` had 4 cores | A crowd sent a second's arrears in each turn, and read only 512 answers. Turns grew to 6 s | At most 256 messages a turn | 32,809, then 0 |
| Real-time loops took 77% of one machine's 4 cores, for 10 to 100 ms at a time | A router with long rounds read 64 packets in each. Its queue grew to seconds, which no record showed | It reads 768, and the final check slows when answers are late | 28,348, then 1,316 |
| The same | The queue still filled, with retransmissions | Phones wait while their router is 250 ms behind | 0, with no drop, at 89% of the rate |

The final check paces itself by late answers and not by its own machine's state, since most of a slow machine's load comes from the others' phones. A window of open questions would do that too, but the phones of
dead backends would fill it. It takes from about 15 to 100 s for 9 million connections (calculated).

For a while, among 20 machines or more, phones whose turns passed 250 ms sent a fifth of their rate for 3 s. In the run of `flood-aftermath` that prompted it, that picked out 94 s on the slow machine and 8 s on the other 43. Its gain was not measured, and [it was taken out](kestrel-peak.md#what-we-would-not-do).
All of these lower only what is sent, which the report still holds to 95%.

## Light phones

A lost zone needs 5 million connections on one machine, and the clients' sockets were the larger half of the lab's memory. A light phone is a small TCP (`LightTcp`) inside the
crowd's process. A TCP inside the router would save a copy, but would need conversations, records and a final check of its own; it was not built. Crowds and routers exchange
packets in datagrams of up to 60 KB, and the router delays, loses and watches them like any others.

`zone/lost.toml --scale 0.04` on three cores of a busy machine: 200,000 connections opened in 46 s, none broke, the lab dropped nothing, and the largest phone process, with
190,000 light phones, held 88 MB. The product did not yet tell a dead backend's phones, so all 66,923 stayed offline until the end. The full size has not been run.
