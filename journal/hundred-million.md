# A hundred million connections lose a zone

## The question

Does a real fleet of 100 million connections, 96 balancers and 1,800 backends get a lost zone's phones back within 60 s, and break nothing else?
One machine holds a twentieth of those sockets, and cannot show the costs that grow with the whole fleet: every balancer follows all 33 million redials, and hears of 600 dead backends.
The plan is one machine first, then a twentieth of the fleet with each node's full load, and only then the whole.

**The answer is no.** The fleet held the connections at 6 million packets a second. It did not get through the loss of the zone.

## A verdict without gathering

The checker read every record on one machine, which would have taken 60 GB.

| Option | Verdict |
| --- | --- |
| Gather a summary of 32 bytes for each connection | Not built. It is still 4 GB through one machine |
| Split each rule into a part that digests and a part that judges | Not built. The rule for shares needs the whole fleet's occupancy first, so it would take two rounds and a second form of every rule |
| Every machine applies every rule to its own phones, and pools a count where a rule needs a total | Chosen (`lab/check/panel.hpp`). Most rules gained one line, and every unit test of the checker now also runs as two machines |

Servers' and observers' records go straight to their phones' machines. The first version hung: a machine exited after its last message, and took its end of the tunnel along before that had left.
135 million calls were judged in about three minutes.

## Every run

All played [hundred-million.toml](../lab/scenarios/zone/hundred-million.toml), on virtual machines of 8 cores whose hosts at times took half of their CPU. The smaller ones had 6 balancers, 90 backends and `--scale 0.05`.
Before them, 200,000 connections passed on three namespaces of one machine, with 11.7 s offline at p99.9.

| | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Connections, machines | 5 M, 6 | 5 M, 10 | 5 M, 10 | 100 M, 200 |
| Heirs tell each phone | once | once | four times | four times |
| Offline: median, p99.9 | 27 s, never | 18 s, 30 s | 16 s, 29 s | 23 s, **never** |
| Live connections that waited over 10 s | 7,797 | 0 | 309 | **1,894,742** |
| Counted as reset | 0 | 0 | 0 | **297,765** |
| Strays, lost changes | 0 | 0 | 0 | 0 |
| Worst share error | 19% | 0.7% | 1.2% | 40% |
| Packets that the lab dropped | 98,144 | 0 | 3,803 | 2,091,020, all on one machine |
| Its longest hold | 4.1 s | 0.2 s | 1.4 s | 5.5 s |

**1.** Six machines were too few, and divisible by three, so four of them had all the backends that were left. 10,658 phones were not told, so heirs now repeat their resets.

**2.** It passed. It was meant to have the repeats, but a failed build left the earlier programs in place.

**3.** A gate [crashed](bugs/late_probe_crashes_gate.md) in the final check. The long waits that the report lists were all its phones without timestamps.

**4.** This was a74eb495, before [claims were spread over cores](claims-in-a-lost-zone.md). 27 million of the 33 were back 33 s after the crash, at up to 1.5 million a second. The rest came at about 80,000 a second, and a million were still out after 97 s.
A change took 12.8 s to reach the balancer on the machine that dropped packets, and 93 connections opened on draining backends. The largest balancer had 511 MB.

- Gates relayed their replies although none was lost. Among so many machines the lab holds a direct reply longer than a relayed one, and a late probe passed for a lost one.
- Between machines, the lab then took the relay for a silent phone's backend. Every reset that the report lists is of such a connection, so they may all be the lost zone's phones, rightly reset. The records cannot show that.
- We lost most of the logs, by giving the machines back before checking that they had been copied.

## The wall, as far as we can tell

This was a guess from reading the code, and [the cause turned out to be another](a-lost-zones-wall.md). A phone that has spoken since its line was copied ignores the heir's reset, and is told only when a balancer shows its next packet to the heir.
A balancer does that at once if no live gate outlines the packet's bucket. With 90 backends that is usual. With 1,800, the redials soon put live gates into every bucket, so each such packet waits for their answers, in the room that live phones' lookups need.
64 balancers times the 1,000 best-effort lookups a second that each allows in a flood is near the 80,000 that we saw.

The thing to try is to show the heir any packet that has the dead backend's stamp or exact claim, unless a live gate has such evidence too. That departs from "every live claimant has denied it", so its odds must be worked out first.
The rehearsal could not find this: it kept each node's load, but the claimants of a bucket grow with the number of backends.

No run had backends with 2 million connections. One of those takes more packets than such a machine carries, and more entries than its firewall can track.

## The next question

Claims are now spread over cores, a dead backend's SYNs fall back in groups, late probes start no relaying, and the lab names a relayed reply's backend.
Does the whole fleet still count any reset, and does the wall stand? Only another run of the same size can say.

**5.** On 2faea0fe and 200 other machines, no connection was reset or strayed, and no change was lost. The wall stands: about a tenth of the zone's phones were offline after 60 s, and over 1% to the end.
765,099 live connections waited over 10 s, 3,444 opened on draining backends, a change took 45 s, and a share was 38% off. These machines were worse. Hosts took up to 85% of their CPU, and the lab dropped 25 million packets and held one for 11 s.

No gate on the first machine had relayed by 40 s after the crash. Its balancer was then dropping 9,156 packets a second as `queue_full`, and starting only 303 lookups a second.
Its main thread was 61% busy, most of all in `ClaimShard::settle`. So lookups lack room, as we guessed, but the best-effort budget is not what binds.

## After the balancer's fix

One real balancer among puppets [showed the wall](a-lost-zones-wall.md), and no longer does. Its heirs are puppets, so it cannot say whether 1,800 real gates tell every phone in time.
That needs many machines. The next run keeps the 1,800 backends, and has 40 million connections and 36 balancers, each on a machine of its own.

**6.** It ran on f0090bf7, with 36 machines of 6 cores for the balancers and 74 of 8 cores. The wall was gone at this size: 13.3 million phones were offline for 16 s at the median and 37 s at p99.9, and came back at up to 790,000 a second.
No connection was reset or strayed, no change was lost, and the worst share was 7.8% off. The run still failed:

- 2,106 connections waited over 10 s, and the longest wait was 41 s. Some were from before the crash.
- 59 connections opened on draining backends, and a change took 7.4 s to reach one balancer.
- Some phones were offline to the end, 171 s after the crash. Routers wrongly dropped a balancer 1,344 times.

Hosts took half or more of the CPU of 71 machines at some time, and the lab dropped 610,018 packets and held one for 9 s. The slow change went to the balancer on that machine. Every long wait crossed a machine that dropped or held packets then,
but with so many bad machines that is weak evidence, and we did not trace the connections on draining backends. The first balancer's main thread was fully busy during the redials, with 39% in the kernel and no function over 5%.

The whole size was not run again, so the answer to the first question is still not known to be yes.

## Five million on one machine

These runs took turns on one 32-core machine, before and after the balancer's fix. None had a stray or a reset of a live connection.

| Scenario | Build | Offline, p99.9 | Waits over 10 s | Added wait, p99.9 |
| --- | --- | --- | --- | --- |
| `zone/lost.toml` | 1bbea29d | 44 s | 4 | 0.29 s |
| | 7427776a | 33 s | 0 | 0.17 s |
| `zone/lost-in-flood.toml`, twice | 1bbea29d | 55 s, 49 s | 8,142 and 2,199 | 9.6 s, 4.5 s |
| | 7427776a | **191 s**, 53 s | **773,592** and 1,352 | 33 s, 4.0 s |

In the worst run the host took up to 35% of the CPU, and the lab's routers dropped 5.3 million packets. The others dropped none, so the flood's long waits are not the lab's doing. A smaller run [traced such waits to the gates](a-busy-heir.md), and the scenario now passes.

## The connections on draining backends

The records of runs 4 to 6 are gone, so we stalled hosts on one machine instead. A stalled process leaves its kernel forwarding by the tables that it had.

| Trial | 0.6.0 | 0.6.1 |
| --- | --- | --- |
| One gate and one of two balancers are stopped, and that backend is drained. Of the next 100 clients, it takes | 8 | 11 |
| The drain's answer | 200, naming both nodes | 202, naming both nodes |
| Gates and a balancer stall at random during a deploy, in seven runs of 40 s each. Clients taken after the 500 or so drains that left no balancer in doubt | 0 | 0 |

So it takes a stall of the gate and of a balancer at once, and the controllers said so each time. The lab counts such an answer as an acknowledgement, and allows no grace unless its own scenario caused the stall.
The large runs had stalls of up to 11 s, and changes that took 7 to 45 s to reach a balancer. We infer that this was their cause, but cannot show it without running them again.

No design can close that gap and still answer: both nodes must forward without the controllers, and neither has heard. `tests/finds/drain/test_stalled_hosts_keep_drains.py` holds the last row.
