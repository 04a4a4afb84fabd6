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
| b12db3b | No reset is demanded while the gate of the port's last connection is down | **The old rule was right.** The excuse covered [former_gate_stops_resets](bugs/former_gate_stops_resets.md), and has gone with that bug |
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

Most real backends have a firewall, so most real connections are spliced, and no simulated fault had met one. The steps and the arithmetic are in `packet/gate/tcp/splice.hpp`, which the simulation now runs. The code that keeps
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

The same reader confirmed that the record check's new dates for packets and for a rebalance's closes excuse nothing new. The second is the rule that deadlines already had.

| Later change | Verdict |
| --- | --- |
| `gate-restarts` has eight cores, where it had four | **Easier, but no easier than for 0.5.0,** whose eight labs at a time could each use all 32 cores. The faults and limits are the same, and 28 real gates would not share four cores. The failure did show a weakness, which the manual lists: a restarted gate takes no SYNs until its programs are verified |
| The scale benchmark ignores routers' probes | **As strict.** It skips only a bare packet from a service's address to itself. A phone's packet to a gate starts with the tunnel's label, so it cannot pass for one |
| A phone binds its port before it dials | **As strict.** A port that `connect` picks can be shared with another call, and the second phone then cannot bind it. The product sees the same packets |
| The API's test expects `syns_per_source` | **As strict.** It still compares the whole object |
| `bench-changes` went, with its test | **Nothing of the product's lost its test.** That one checked the tables of a model. `balancer_services_test.cpp` checks those of the real state machine, for 1,000 services |
| The record check ignores a reset that is too old to be a socket's end | **The old rule was wrong.** It made up a time of closing, which could blame a right close or excuse a wrong one. The early reset is still judged at its own time |
| The test of stale lookups ends its backlog with single questions | **The old test was wrong.** A gate answers its last batch of up to 63 datagrams, each of which can hold 24 lookups, and the limit is 192 lookups. With skipping turned off the new test counts 7,569 and fails. With it on, two runs counted 28 |
| The independent check gives its fabric a routing rule before any client connects | **No rule changed.** It only keeps the lab from losing a packet by itself |

### The lab's checker, for many services and machines

| Change | Verdict |
| --- | --- |
| Each machine judges its own phones, and they add up their counts | **As strict.** Every count that decides the verdict is pooled before it is judged, and each unit test demands the same report of two machines as of one. The peak of connections can only come out low, which fails a run |
| `connect_success` was taken over the whole fleet | **Too loose, and repaired.** The smallest of 1,000 services has far under a thousandth of the calls, so a run passed if nobody could reach it. Each service must now pass alone |
| Backends' loads were compared over the whole fleet | **Too loose, and repaired.** Every backend of a busy pool seemed too full, so a rebalance excused any reset there. Loads are now compared within a pool |
| Shares are due within a pool | **As strict for a large pool.** Small pools are judged in groups of 2,500 connections, in which their errors cancel. A small fleet's always did |
| A connection in another service's pool is a stray | **Stricter.** It had no test, and now has one |
| A rebalance excuses resets | **Right.** Only a scenario that asks for one is excused, on backends over their share, and at its rate |

### Skips and expected failures since 0.5.0

| Mark | Does it hide a step back from 0.5.0? |
| --- | --- |
| `single_syn_slows_bbr` | **Yes.** Behind a rate limit or `iptables-legacy`, a download that took under 2 s can take 13 s. In exchange, such a limit no longer counts each phone twice |
| `unseen_end_passes_for_move`, with the gate's process down | **Yes.** 0.5.0 reset those phones at once, and they now wait five minutes. In exchange, a moved socket's phone is no longer reset |
| The second choice for a dead backend's SYNs | **Yes, during an upgrade.** The two releases choose differently |
| `fresh_store_with_a_slow_clock`, the three on lost stores, the clone, and the missed closing of a service | Each is a limit of something that 0.5.0 lacked: dated records, wills or services. Only the clone can cost a live connection that 0.5.0 would have kept in a sound fleet |
| `slow_move_resets_phone`, `syn_copies_meet_two_tables`, `flood_imitates_addresses`, `forgotten_cookie_read_twice`, `lost_folder_reads_twice`, `silent_phone_loses_contest`, `cookie_matched_by_chance` | No. Each is what remains of a bug that 0.5.0 had |
| The unit tests of a late segment, late answers to polls and an unproved keepalive | No, by reading. They cannot be run on 0.5.0 |
| The unit test of a handshake that outlasts its gate's folder | **Yes, in a rare case,** by reading. Seals now turn, so that no first message is read twice, and a gate that loses their record can refuse an old cookie |
| `flood_delays_change` | No. 0.5.0 had the same mark |
| Skips for Accurate ECN, Multipath TCP, bonds and VLANs | No. Each asks only the kernel, so no fault of the product's can cause one. But the kernel that runs the checks has only Multipath TCP, so the other three are not tested there |
| Two finds skip if the machine is too busy to send their copies of a SYN in time | No, but a busy machine tests less |

## Changes to tests in 0.6.1

Three model testers, none of whom wrote the changes, read the changed tests. Those that are not below they found as strict as before. They did not see the last changes to `control_leveller_test.cpp`, `gate_room_test.cpp` and `fuzz/operator_files.cpp`.

| Test | Change | Verdict |
| --- | --- | --- |
| `AHandshakeThatWaitsThroughManyTurns...` | Its phone that connects in a flood moved to a marked test | **Weaker.** The old test was right, and 0.6.0 passed it. This [refusal](bugs/turning_seals_reset_a_silent_phone.md) is the price of never reading twice |
| `test_fresh_store_with_a_slow_clock` | Two controllers whose clocks differ may answer 503 until the third is back | Weaker by design. The check for losses is unchanged |
| `OfTwoClocksTheEarlierPlausibleOneCounts` | Replaced, since the date that it relied on has gone | The old test was not wrong, and losing its guard caused [ended_blocks_return](bugs/ended_blocks_return.md) |
| `test_announced_prefix_loops_and_fails_doctor` | It takes the step that doctor now asks for | Weaker by design: the fix is a route that the operator adds |
| `ABackendStaysOutForLongerAfterEachFailedTrial` | A trial ends on a balancer's word | The old rule was a bug. No unit test now bounds a trial's length |
| The tests of frozen leavers, of a full backend's handshake and of a silent gate's SYN | They demand the opposite | The old ones demanded bugs |
| Three tests of spent cookies | Gates got more room, so 60,000 connections no longer overran it | Weaker until they were raised to 96,000 |
| The lab's final check | It [waits for its own router](bugs/lab_final_check.md) | As strict |
| `test_old_addresses_crowd_out_a_service` | Its set-up forces an `apply` that gives ports to pools with no gate, which is now refused | The old set-up was wrong. A later reader saw it still fail on 0.6.0 |
| `test_older_gate_leaves_own_calls_hanging` | It took a manual step for going back | Weaker, until a fix let the step go again |

Three more read the later changes, and the three files that the first had not seen.

| Test | Change | Verdict |
| --- | --- | --- |
| `TheLastPhonesLateSynAndSegmentOnlyDelayTheNextPhone` | A client without timestamps gets its socket 7 s later | **Weaker.** The old test was right. The wait is the price of [keeping a live socket](bugs/silent_phone_loses_contest.md), and has a marked test |
| `services_check.py`, with rebalances | It excused every close during one | **Weaker, and narrowed** to open doors, active backends and the rate. It does not check the share |
| The same, with caps | It excused any wait at a capped backend | **Weaker, and narrowed** to one that had that many sockets meanwhile. Churn can still pass for fullness |
| The same, with eviction | It excuses a missing backend after any fault of over 5 s | **Weaker.** Only silence should do that |
| Every gate of the lab pins its tracepoint, as the unit's do | | The same assertions, but those tests no longer cover a gate without a folder for pins |
| `ForgottenRemoval` | A forgotten backend may come back draining and held | Less than the marked test asked. To drop it would be a guess |
| `test_restore_finishes_an_upgrade` | A refusal that says what to do passes | As strict. It still fails without the fix |
| The simulation's controllers send a SYN again after 1 s | | The old model was wrong |
| Its last check of shares waits for new weights by load, if a backend has a cap | | Only in seeds with services, and that delay is in the manual |
| `test_a_window_that_opens_is_heard_of` waits for either timer | | The old wait was wrong |
| The kits take 202 for an acknowledgement | | As strict, since that answer was a 200 |
| `TheLastPhonesLateSynAndSegmentOnlyDelayTheNextPhone` no longer ages the contest by 7 s for a phone without timestamps | | That phone now [names a duplicate](two-phones.md#a-duplicate-sack), as Linux does, and wins after 2 s. **Weaker** for one that agrees to SACKs and names none: it won after 9 s, and now after 30 |
| `ARivalWithoutTimestampsIsServedWithin10s` does so too, and is unmarked | | The same limit. Its old workload, a phone that names nothing, stays marked as `SoIsOneThatAgreesToSacksAndNamesNoDuplicate` |
| The simulation gives up a socket that is away at a deadline also if only a paced drain's word is good | | The old model was wrong: the gate may close every other socket then. It concerns only `--moves` |
| `test_a_firewall_that_clears_marks_sends_no_containers_call_to_the_wrong_pool` switches the bridge's netfilter off | | Stricter. With it on, the call kept its mark and never met the host's server. It hung only because the right pool's answer was dropped |
| `Withdrawal.MostBalancersDoNotLeaveForOneGate` now has 12,000 packets a second | | It had none, and so demanded [a bug](bugs/cut_majority_stays.md). A new test holds the quiet case, and the return in a flood |
| The simulation's partitions demand a withdrawal if one balancer is whole, and no longer only if half are | | Stricter |
| The test of balancing by load waits 2 s before its first calls | | [Stricter](bugs/load_test_races_the_polls.md), since it could pass before load had any effect |

These tests of the store demanded a bug, or could not both pass.

| Test | Change | Why |
| --- | --- | --- |
| `test_a_prompt_request_on_a_connection_that_was_opened_ahead_succeeds` | It is now `test_a_connection_that_has_rested_costs_at_most_one_retry`, and expects one 503 before the 200 | A request that was [held up](bugs/late_request_undoes_a_later_drain.md) looks the same, and must be refused. **Weaker** for availability |
| The record of recoveries | A client gives up a request after five refusals that name the clocks while a controller is down. Either value then passes, as after any 503. A second reader had that narrowed | It [hung](record-recoveries.md#with-a-tenure) on a refusal that the manual describes |
| `ARetryThatIsOlderThanTheLogIsRefused` | Its last request has a new id | It demanded that an id be applied twice |
| `AQuietFleetOfTwoDoesNotGoByAClockThatIsAnHourBehind`, marked | It asks only that nothing is timed by that clock, and a test of real controllers checks the block | The test before it demands the earlier clock in a case that looks the same |

## The excuses that were still unread

A model that wrote none of these went through them for 0.6.1.

| Excuse | Verdict |
| --- | --- |
| The lab waits 1.5 s before it opens its first connections | **Right.** Those are judged by shares, and a gate that has just started takes no SYN for 0.6 s. No fault or check is later for it |
| The servers of the tests of moved sockets keep accepting | **The old tests were wrong.** A listener that accepts nothing for 1.3 s is frozen, and must be left out |
| The independent check skips gates' probes of the reply path | **As strict.** They go to the service's own address, which no client or fake has |
| It reads only the first lookup of a datagram | **Weaker in its stories,** which can lack a lookup |
| It demands no reset after a reboot from a client without a stamp, after any SYN flood or lost folder | **Too loose, and kept.** Both are open bugs with marked tests, but after a flood only one client in 260 should go untold. The simulation has that strict rule |
| The lab excuses any wait that began while a gate's process was down | **Too loose, and kept.** Its records hold no end of a wait. The independent check has the strict rules, `waits_end_with_outages` and `kernel_passes_without_gate` |
| The records of clients allow a wait of 15 s | **Right for what they do.** Their faults overlap on purpose, and the first promise does not cover delay. Without faults, `services_check.py` allows 3 s |
| They only count second answers to a SYN | **Right.** A client that takes the first answer loses nothing. One that breaks is a breach, with ", answered twice" in its name |
| Strays on a reused port go unseen if the two calls' numbers are within 4 MB | **Right for that checker,** which goes by headers. The records of clients go by the call's name in the bytes |

The three excuses that readers found in `services_check.py` are now narrower. A rebalance may close only at a backend that is over its share, a cap excuses a wait only if that many calls held places at once, and only a backend's silence excuses its eviction.
Our first rule for shares gave false alarms in two of four seeds. It counted connections at closed ports, and blamed the rebalance for a forced removal's closes.

## Rotations that skip a node on purpose

`hover keys use` and `retire` now refuse while a node lacks the last step. Three tests of `hover doctor` leave nodes behind on purpose, and so give `--force`: `test_doctor_passes_unloaded_keys`, `test_doctor_passes_a_gates_old_keys` and one in `test_on_call`. They check what they did before.
| `ReportedLoad` expects the server's own unit from `load_in` | | As strict: it still checks the thousandths that 0.6.0 gets |

| Changed after the last reading | Change | Why |
| --- | --- | --- |
| `test_untried_backend_frees_last_server` | Its phones dial 2 s later | The drain was rightly refused, but 4 of 20 phones met the faulty backend within the 2 s that the fifth promise allows. It still fails without the fix |

## Late repeats of a SYN-ACK

Two tests demanded a SYN-ACK seconds after the last answer, which is [a bug](bugs/repeated_answer_meets_a_second.md).

| Test | Now |
| --- | --- |
| `test_a_syn_that_reached_two_backends_resets_neither` | The phone answers any segment with the loser's number, and there must be one |
| `APhoneOutlastsBriefRestartsOfItsServerThatMeetItsRepeats` | The phone must hear a bare ACK, and must then get its socket |
