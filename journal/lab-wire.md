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
  the processes that it had just woken, while 40% of the cores were idle. The plan now has a router for each 12,500 packets/s, not 30,000.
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
