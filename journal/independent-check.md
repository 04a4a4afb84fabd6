# The independent check

Models that had read neither the product nor the lab wrote it from the documents. [Its manual](../tests/independent/README.md) lists the
promises and the rule for each. This page has what its trials taught. Every trial of 0.2.0 and 0.3.0 is in this file at the tag `v0.3.0`.

## The trials of 0.4.0

Twelve new seeds on 3cb7e96, by `python3 -m tests.independent.batch --at-once 3`, each with 60 s of faults. They shared a 32-core AMD EPYC virtual machine with
other work, whose load is in the table. A trial used 1.9 to 3.3 cores and took 118 to 197 s. They made 570,021 connections through 1,175 faults, and no tap missed a packet.

**Four passed every rule as it then stood,** and a fifth once a mistake of the checker's was mended. In none was a covered connection reset, closed early or given a wrong byte.

| Promise | Evidence | Breaches |
| --- | --- | --- |
| 1 | 1,412,650 answers | Waits of up to 27 s (*island*). Three connections of crashed backends were accepted again (*old cookie*) |
| Gone connections | 2,693 packets after a close and 252 after a reboot | 7 phones were not reset (*unwritten*) |
| 2 | 23,053 closed at a deadline, the latest 4.2 s after it. 26 deadlines passed without a quorum, and 19 undrains went unheard | None |
| 3 | 9,562 phones sent after their backend's crash | None |
| 4 | 424 changes, none lost. An old set was last used 2.2 s after one | None |
| 5 | The worst share was 5.7% off | 5 SYNs went to ailing backends after 2 s (*old news*) |

| Seed | Faults | Engine | Stamps | Round trip, loss | Load | Causes |
| --- | --- | --- | --- | --- | --- | --- |
| 4279885875 | all | xdp | on | | 213 | lock |
| 964402815 | gates | udp | on | 60 ms, 2% | 209 | pass |
| 987861598 | stale | xdp | on | 30 ms | 209 | island, unwritten |
| 1244327085 | floods | xdp | off | 100 ms, 2% | 138 | spent lookup, *twin* |
| 1956647243 | deploys | udp | on | 100 ms, 1% | 138 | pass |
| 2491909377 | all | udp | off | 30 ms | 132 | old MTU, repeats, *twin*, *held* |
| 3577402098 | gates | xdp | switch | 100 ms, 1% | 76 | *twin* |
| 1807734167 | stale | udp | off | | 71 | island, old news, unwritten, *held* |
| 3431923676 | floods | udp | on | 200 ms | 66 | pass |
| 634246250 | deploys | xdp | switch | | 37 | pass |
| 3630566992 | all | xdp | switch | 100 ms, 2% | 34 | old cookie, *held* |
| 2530255421 | all | udp | on | 60 ms, 1% | 34 | old cookie |

Where a rule had many breaches, the cause is from a sample of their stories.

### What they found

This includes the trials that were run while the check was being rewritten. The outcomes are as they stood at the end of these trials.

| Cause | What happens | Outcome |
| --- | --- | --- |
| island | A balancer that reached nobody but its router stayed in ECMP and dropped its share. 0.3.0 did so too. A cut from the backends alone had always been tested, and is mended by a detour | Fixed in a077907; gone in the one trial since |
| other claimant | A phone without stamps hung for as long as another backend was down, if its port had last been used there. It came in with a fix, 92838cb | Fixed in c9edf8b |
| old news | A balancer that had just started, was starved, or was just back from a cut sent a few SYNs to a backend that had been ailing for 2 s | The first is addressed by 918e15e; the others are open |
| old cookie | After a reboot and then a SYN flood, a phone that has never been sent a byte is accepted again by its cookie, and not reset. Once, both lives of the server read its first message | Open |
| lock | A gate answered no poll or lookup for 1.8 s while others held the kernel's network lock | Addressed by 8e5d36f |
| unwritten | A phone without stamps that connected in the last second before a crash is not in the gate's folder, and is not reset | Documented |
| later segment | Only a phone's first segment, ACK or keepalive proves its cookie, so its answer to a repeated SYN-ACK opens nothing once it has sent bytes. Acceptance came up to 49 s late. 0.3.0 did better | Documented |
| small floods | At 470 fake SYNs a second for each gate, one draws 1.75 packets and not one, since the budget for repeats is fixed | The budget is now what is checked |
| repeats | A gate repeated 722 SYN-ACKs where that budget gave 711 | Not traced |
| spent lookup | A first segment was dropped with its gate up: once 0.6 s after a restart that an earlier lookup had met, and once behind a burst of RSTs for the port's last user | Open; a delay. The mechanism is a guess |
| old MTU | For 0.2 s after a start from an old disk, a gate offered segments for the MTU before the last change | Open; they were accepted |

### Rules that were changed after a failure

Beside those that follow the three rows above which are documented or budgeted:

- *twin*: a try is not lost if its copy reaches the kernel in the same 10 ms. On a reused port the gate spends one on clearing the old socket.
- *held*: an ACK that a starved or cut-off balancer holds is heard when it arrives, and not when it was sent.
- A balancer's start waits for the network lock as a gate's does, now that it runs in XDP by default.
- A cut-off balancer has no source for a change whose gate is cut off too (seed 67001928, on 38b65b8).
- A phone may be reset once its crashed backend has been removed by force, and a socket's segment size may follow an MTU that changed during its handshake.

One trial, with round trips of 1,015 ms at a load of 94, overran the lab's router. Packets spent seconds in it or met its full queues, and 1,207 waits were over 10 s. Few of its breaches were read, and it was not repeated.

## What 0.2.0 and 0.3.0 taught

**A gate that keeps a copy of TCP cannot be patched into keeping promise 1.** On 0.3.0's last commit, 12 trials made 851,203 connections, and 5 passed. 905 handshakes
were lost with their gates' state, 42 connections were accepted by two servers, and 5 segments of a crashed backend reached another host after stamps were switched on.
Each earlier round had fixed some such cases and found others: a cookie's ACK that crossed a repeated SYN, a third SYN-ACK number (111 phones hung), a cookie that revived
a closed connection, an abort that was never told. The check of 0.2.0 lost 150 handshakes in 32 trials, 144 of them in a flood, and the tails of two half-closed streams.
That is why [the gate was replaced](gate-without-a-copy.md).

**Excuses hide the size of a fault.** The rules excused 813 of those 905 handshakes, because the documents did. A second reviewer reverted three of the first checker's
own loosenings and narrowed three. So every change to a rule after a failure is listed, and should be read by someone else.

**Rare faults need a plan of their own.** Over 120 trials of 0.3.0, two servers accepted one connection in 1,200,000 with occasional floods, one in 39,000 with constant
ones, and one in 1,000 when every SYN was also repeated.

**A check that passes may be blind.** The first sent only short messages, lost no packets and never stopped a gate alone, and its taps sat behind the filters. It passed. Streams, loss
and dragged handshakes found a dozen faults. Hence the forged breaches, and the rival that must fail.

**A seed does not fix the interleaving.** Seeds that had failed passed when run again, so a second run clears nothing. Only the record of the first can, which is why it holds every packet's headers.

**A starved lab looks like a broken fleet.** One trial's packets spent up to 11 s in the lab's router, and 828 connections waited over 10 s. The cause was never found. Trials now record the machine's load,
its stalls and the router's overflows.
