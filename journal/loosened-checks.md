# The checks that 0.5.0 loosened

Twelve commits on the way to 0.5.0 made a check accept something that it had refused. Each was written by whoever wanted the check to pass, so a model that wrote none of them went through them all.
For each it asked whether the old rule demanded something that no design could give. If not, the rule came back, or the product's bug kept a marked test.

## The simulation

| Commit | Loosening | Verdict |
| --- | --- | --- |
| 691bd19 | It lost its firewall, and never spliced | **Strict again.** See [below](#the-firewall-and-the-splices) |
| 9d8b01e, c782919 | A calm balancer could relay 100,000 messages in 5 s, where a few hundred had been the limit | **The old rule was wrong, and the new one too loose.** The old one gave a relay room for half of one peer's polls and answers, however many peers had no other way. It fails 2 of 400 partitions, and to obey it a relay would have to drop its peers' polls. The limit is now each peer's quiet polls and their answers, which is at most 1,800 in these fleets |
| Not listed before | In a partition the checker was shown no relayed message at all | **Strict again.** This came to light because the old rule seemed to hold in 1,300 partitions, which was too good to be true |
| abdb4da | Partitions left one backend in seven unjudged (474 of 3,317) | **Narrowed to a bug.** Its phones are now judged whenever the router sends them to a balancer that has a way to it, and so are phones that have yet to connect. The rest go to a balancer that cannot deliver and has no grounds to yield. Judging those too, wherever some balancer has a way to every backend, fails 10 of 300 partitions. That is [cut_majority_stays](bugs/cut_majority_stays.md), or a balancer that no node can tell of a better one, and the README admits both |
| 5073dcc | Two untold calls were tolerated, and one more in 40, where the manual says one in 260 | **Stricter.** A seed has too few such calls to test a rate, so a count alone lets any rare bug by. A call is now excused only if its own numbers fit a cookie of a gate whose cache has overflowed, and the count still applies. That is the product's arithmetic, whose rate a unit test pins at one in 260. One call in 6,300 seeds needed it. To demand a reset there would be wrong, since the same packet could be a live handshake's |
| 8ee6c66 | Repeated SYN-ACKs in a drain were excused | **Strict since a202c8b.** Every SYN-ACK that answers a SYN counts as a new connection |

## The independent check

| Commit | Loosening | Verdict |
| --- | --- | --- |
| b12db3b | No reset is demanded while the gate of the port's last connection is down | **The old rule was right.** The excuse covers exactly [former_gate_stops_resets](bugs/former_gate_stops_resets.md), whose marked test holds the strict rule. The fix needs a proof that does not wait for every claimant, which is not small. `awaits_former_holder` must go with the bug |
| 5296bde | A drain may exit 1 if it blames only the dead spare balancer | **The old rule was wrong.** No controller can tell a dead balancer from one that is cut off together with the silent gate and still sends it phones. To exit 0 was [a bug](bugs/island_ignores_drain.md). The change still counts as acknowledged, so every rule about drains applies to it |
| 7e18cb0 | `challenge_met_the_next_phone` | **The old rule was wrong.** Linux challenges a RST that is ahead of a lost byte, and a port that is in use again does not answer as a free one does. The same happens with no balancer. The excuse needs the RST to have reached the kernel, and each lost byte to have a cause |
| | `challenge_met_a_forced_removal` | **The old rule was wrong.** The phone got the RST, and challenged it because the radio or a fault took an earlier byte. Promise 3 lets the fleet drop packets for a backend that was removed by force. The phone does stay untold, which only a balancer that resets for a dead backend could end |
| | `offered_in_a_crash` | **The old rule was wrong.** The host died within a second of its SYN-ACK, before its tap wrote that down. The capture proves that the phone took that very answer, and a crash ends promise 1 |
| | `was_acknowledged` | **The old rule was wrong.** The dropped copy held only bytes whose ACK its sender already had, so it cannot have lengthened a wait |
| | A gate's outage in `changes_reach_the_cut_off` | **The old rule was wrong.** Promise 4 is for reachable balancers. A cut-off one learns of a change from the gate that it concerns, so it has no source while that is down. The 3 s start again when it is back |
| | A reset's second may start at the host | **The old rule was wrong.** That is only for a packet that met no calm, which a paused balancer may have held. In a calm the second still starts at the balancer |
| | The load falls below seven cores | **No rule changed.** The test's own phones would fill a smaller machine. From seven cores on the load is full |

## Others

| Commit | Loosening | Verdict |
| --- | --- | --- |
| 3bda36c | `record_check.py` lets a stopping backend be a call's owner if it heard the SYN last | **The old rule was wrong.** A gate that hands a SYN on is never the last to hear it, so the old rule blamed a gate that had only been offered it. One gap is left: the last may have heard only a copy. `wire_check.py` closes that, since it goes by the SYN-ACK that the phone took |
| 7e18505 | Without a quorum a drain must run over | **The old rule was wrong.** A gate that closed on its own clock would reset phones after an undrain that it could not hear. The test now bounds both sides: nothing closes without a quorum, and all of it within 15 s of one |
| 679e21f | A forced removal may exit 1 | **Stricter.** Exit 1 is right beside a cut-off balancer, as for 5296bde, but the test also took it in its control. The control must now exit 0, and the trigger's error must name that balancer |
| f9a1ee3 | The overload scenario became an expected failure | **The old rule was right,** and it is unchanged. The product [breaks it](bugs/starved_gates_fall_silent.md), so the test stays marked. An unmarked one holds the same scenario to no reset, stray or lost change |

## The firewall and the splices

Most real backends have a firewall, so most real connections are spliced, and no simulated fault had met one. The steps and the arithmetic are in `packet/gate/splice.hpp`, which the simulation now runs. The code that keeps
splices in BPF maps cannot run there, so `simulation/splices.cpp` is its twin. The real-kernel unit tests cover what the twin leaves out: SYN proxies, delayed answers, SACK and scaled windows.

The former firewall checked only the last ACK of a handshake. This one checks every segment against the handshake that it saw. A stream's bytes used to depend on its sender's first number, which a splice changes, so they now depend on the phone's.

No bug showed in 4,300 seeds with 118,000 spliced calls, nor in 600 partitions. To see whether that means anything, the splice was broken in five ways:

| Fault | Seeds that fail |
| --- | --- |
| The gate overlooks the firewall (`--sabotage unspliced`) | 4 of 4 |
| The phone's ACK number is off by one | 35 of 60 |
| The host's clock is not translated | 13 of 60 |
| No last ACK follows a host's SYN cookie | 9 of 60 |
| The view of a socket keeps the host's `send_next` | **0 of 60.** That mostly widens the range of ACKs that fit, and strangers still miss by their other number |

## Three faults of the checkers

| Checker | Fault | Now |
| --- | --- | --- |
| `record_check.py` | "Open past the deadline" subtracted each fault's length. Overlapping faults were excused twice, and for a socket that had closed before the deadline the lengths were negative, and added up to a breach | It measures the time that no fault covers |
| `wire_check.py` | "Closed outside a deadline" went by when the server noticed, up to a second late. That blamed a close just before an undrain, and hid one just before the deadline | It goes by the phone's reset, but at most 1.5 s earlier |
| The independent check | `unanswered_handshakes_are_repeated` counted only SYN-ACKs. A draining gate asks with a bare ACK, so the README listed a bug that the product did not have | It counts a bare ACK with the SYN-ACK's own numbers, and a forgery shows that no other will do. `test_draining_gate_greets.py` shows that the phones are greeted |

`test_record_check.py` has made-up records for the first two. Four of its eleven cases failed before.

## Changes to tests in 0.6.0

A model that wrote none of them read these afterwards.

| Change | Verdict |
| --- | --- |
| Eight finds drop the phones' RSTs while a backend reboots, and the independent check cuts one host off from its heirs | **As strict.** Heirs would reset each phone before it spoke, and the old path would go untested. The assertions are the same |
| `one_id_for_two_gates` also rolls back the first gate's disk | **As strict.** Gates now store the whole set, so without that the id is not given out twice |
| The lab excuses a wait while a backend's links lose packets at random | **Right.** It needs loss on the links to every balancer during the first 10 s of that wait, and excuses no reset |
| The test of `waits_by_second` also cuts the backends from the balancer | **As strict.** Replies would otherwise be relayed, and nobody would wait |
| `lab_zones` sets a cap and a slow start | **Stricter** |

The suite has twelve skips. Nine are for what a kernel or a user lacks, and one is a scenario that cannot be scaled down.
Two finds skip if the machine is too busy to send their copies of a SYN in time, so a busy machine tests less.

The same reader confirmed that the record check's new dates for packets and for a rebalance's closes excuse nothing new. The second is the rule that deadlines already had.
