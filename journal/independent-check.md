# The independent check

Models that had read neither the product nor the lab wrote it from the documents. [Its manual](../tests/independent/README.md) lists the
promises and the rule for each. This page has what its trials taught. Every trial of 0.2.0 and 0.3.0 is in this file at the tag `v0.3.0`.

## The last trials of 0.4.0

A second checker, also a model that had read neither the product nor the lab, reviewed the first one's changes to the rules and ran new seeds, each with 60 s of faults.
They shared a 32-core virtual machine with other work, whose load is in the tables.

**On 3e7201c, 13 of 19 passed,** four at a time. They made 880,088 connections through 1,854 faults, and no tap missed a packet. No covered connection was reset, closed early
or given a wrong byte. The rules in *italics* were mended during the batch; each of those trials fails for another cause too.

| Promise | Evidence | Breaches |
| --- | --- | --- |
| 1 | 2,113,202 answers. One old cookie was accepted afresh, where the documented chance allows 9.1 | A closed connection was opened again. One trial had 9,428 waits over 10 s, and a phone still waiting at the end; another had one wait of 10.4 s |
| Gone connections | 4,959 packets after a close and 406 after a reboot | 2 phones were not reset |
| 2 | 40,312 closed at a deadline, the latest 4.8 s after it. 40 deadlines passed without a quorum, and 27 undrains went unheard | None |
| 3 | 14,271 phones sent after their backend's crash | None. Four segments of other connections reached a wrong host, and not its kernel; they were not traced |
| 4 | 663 changes, none lost. An old set was last used 2.5 s after one | None |
| 5 | The worst share was 4.3% off. Starved or cut-off balancers sent 21 late SYNs, as documented | In the trial of long waits, 4,064 phones took over 10 s to connect |

| Seed | Faults | Engine | Stamps | Round trip, loss | Load | Causes |
| --- | --- | --- | --- | --- | --- | --- |
| 3205937991 | gates | udp | on | 60 ms, 2% | 54 | pass |
| 778079639 | floods | xdp | off | 100 ms, 2% | 53 | pass |
| 2937040113 | stale | xdp | on | 30 ms | 52 | pass |
| 2829340811 | all | xdp | on | | 54 | half a cookie, *device's MTU*, *devices* |
| 1984123836 | deploys | udp | on | 100 ms, 1% | 129 | pass |
| 821581981 | all | udp | off | 30 ms | 136 | late gate, *devices* |
| 1147185913 | stale | udp | off | | 229 | pass |
| 390144670 | floods | udp | on | 200 ms | 152 | pass |
| 2776768887 | deploys | xdp | switch | | 127 | slow router |
| 1016268263 | all | xdp | switch | 100 ms, 2% | 116 | slow router, dropped |
| 1332789291 | gates | xdp | switch | 100 ms, 1% | 192 | slow router, twice opened |
| 1160037281 | all | udp | on | 60 ms, 1% | 60 | backoff |
| 2816519684 | all | xdp | on | | 59 | pass |
| 1010256872 | gates | udp | on | 60 ms, 2% | 46 | pass |
| 2871363347 | stale | xdp | on | 30 ms | 38 | pass |
| 2656319880 | floods | xdp | off | 100 ms, 2% | 27 | pass |
| 1795594000 | deploys | udp | on | 100 ms, 1% | 29 | pass |
| 3399520627 | gates | xdp | switch | 100 ms, 1% | 42 | pass |
| 4216663900 | all | udp | off | 30 ms | 38 | pass |

**On 17a11a9, after one more fix, 1 of 3 new seeds passed,** two at a time, again with no covered connection reset and no stray or lost change. 1332789291 passed too, at a load of 70, which clears nothing.

| Seed | Faults | Engine | Stamps | Round trip, loss | Load | Causes |
| --- | --- | --- | --- | --- | --- | --- |
| 2228442449 | all | xdp | on | | 68 | backoff, late SYNs |
| 853675226 | floods | xdp | off | 100 ms, 2% | 28 | pass |
| 618263498 | all | udp | on | 60 ms, 1% | 43 | lost folder |

### What they found

| Cause | What happens | Outcome |
| --- | --- | --- |
| twice opened | With no flood and no fault of its gate at the time, a server aborted a connection. A late copy of its first segment was reset 2 s later, and another opened it again after 8 s. The server read the first message twice | 17 connections with such copies, in an idle lab, did not repeat it. 9478a3e mends a likely cause, which was not proved for this trial |
| lost folder | 181 phones with stamps were not reset after a reboot. Nearly all had received no byte, and their gate had since lost its folder. On a backend that kept its folder, all 201 silent phones with stamps were reset | The folder was a wrong guess. In the captures both boots' SYN-ACKs have the count 254, which happens after one reboot in 32, and SYN floods followed. So the gate could not tell these phones from handshakes that its cache had lost, and rightly reset none. Documented; a count kept on disk would avoid it, and was not built. One late reset on another backend was not traced |
| half a cookie | After a reboot and a SYN flood, a gate answers a lookup for a stamped phone with "a handshake of mine", and then drops the packet. The phone hangs | Documented |
| late gate | In a RST flood, a balancer that had started while a gate was down dropped two tries 1.0 and 1.2 s after that gate's start | Open; a delay |
| dropped | Balancers dropped 7 tries and a handshake's ACK. The two tries whose stories were read came 2 s after a gate's restart and 0.8 s after a blocked port | Open; a delay, not traced |
| late SYNs | A balancer that was restarted while a data port was blocked sent it 6 SYNs after 2 s. Others held the network lock for most of that time | Open |
| backoff | Three tries in a row each met another fault of a balancer, and the wait was 10.3 or 10.4 s | As the guarantees say. The rule is the lab's, and stays |
| slow router | The lab's router held packets for 0.4, 3 and 22 s in stories from these three trials, and lost some | The lab's, on a busy machine. Most of these breaches were not read |
| spent lookup | A lookup that a gate misses asks after 0, 0.04 and 0.5 s, and ends at 0.7 s. A packet that joins it after the last ask is dropped with it, though the gate is back. Seen in a lab of one backend, by sending at 50 ms steps across a restart | Documented |

With stamps off, up to 8% of phones with timestamps that sent within 0.6 ms of connecting waited 0.2 s for an answer, in no fault. The fleet's counters showed every packet
delivered, so we guess that the kernel drops a segment that races the handshake's ACK. None did with stamps on, or without timestamps, in 1,500 tries each.

### The trial of `make test` can fail with no fault of the product

Seed 1 passed three of four runs, two on each engine; the loads that we noted were 29 and 87. In the other, a dragged phone without timestamps had kept a backoff of 13 s, and lost one burst to a balancer's kill.
At loads of 380 to 450 it failed three of three, with thousands of long waits but no reset, wrong byte, stray or lost change. No limit or workload was changed for either.

### The review of the rules

| The first checker's change | Verdict |
| --- | --- |
| *twin*, *held*, *later segment*, the network lock, a reset after a forced removal | Kept. Twins are now counted |
| *small floods* | Kept, now that the documents state the budget |
| The default engine is XDP | Kept, as it is the product's. The batch runs both |
| No source for a change | Narrowed. It excused the balancer's whole cut; now the 3 s begin when the gate is back |
| *unwritten* | Narrowed. Any halt just after a connection opened excused it, however long the gate ran afterwards |
| A changed MTU | Replaced, by *device's MTU* below |

An older excuse was narrowed too: a pause or cut excused a balancer for the whole of a backend's trouble. Now it has 2 s from when it can poll, and starvation counts alike.

The second checker changed these after failures. Someone else read each, though of 3297ab5 only the limits on old cookies and late SYNs. The last four cleared their breaches on the same record.

- Three [documented limits](../tests/independent/README.md#documented-limits) are counted apart. The reader found that the one for spent lookups excused stamped packets too. That was mended for the last trials; the records of earlier
  passes had gone. It had excused no try in any, but its use for a handshake's ACK is not counted.
- *device's MTU*: a socket's own segment size stood in for the gate's offer, and trails it when the MTU rises. The offer is now held to the MTU in force.
- *devices*: taps on the devices that merge an upload made a RST that a firewall dropped look delivered.
- The phones' own exit, at the end of a trial, was taken for a deadline's close.
- A gate's start, which renews its budget of repeats, was missed when the network lock moved it. That may be the cause of *repeats* below.

## The first trials of 0.4.0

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
