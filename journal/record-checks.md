# The record check after the first fixes

`tests/finds/record/record_check.py build/bin/hover-lab SEED 90 --net NET` on cbfe6ea, three at a time beside the whole test suite. On 0.4.0 it held in 5 of 55 runs.

| Seed | Network and engine | Floods | Calls | What broke |
| --- | --- | --- | --- | --- |
| 9201 | messy, xdp | 9 | 18,693 | C5 not reset after a reboot, with a SYN flood: 2 |
| 9202 | wild, xdp | 0 | 13,902 | C5 not reset after a reboot, just accepted: 3 |
| 9203 | wild, xdp | 9 | 14,005 | C5 not reset after a reboot, with a SYN flood: 4 |
| 9204 | messy, xdp | 0 | 18,088 | nothing |
| 9205 | wild, udp | 5 | 13,229 | C1/F1 never greeted, with a SYN flood: 1; C5 not reset after a reboot, with a SYN flood: 1 |
| 9206 | wild, xdp | 0 | 13,504 | C5 not reset after a reboot, just accepted: 1; C5 not reset after a reboot, never accepted: 1 |
| 9207 | messy, xdp | 3 | 18,390 | nothing |
| 9208 | wild, xdp | 0 | 13,890 | C5 not reset after a reboot, its gate down or its folder lost: 11; C5 not reset after a reboot, just accepted: 6 |
| 9209 | wild, xdp | 5 | 14,394 | B15/B18 stray: 1; C5 not reset after a reboot, with a SYN flood: 1 |
| 9210 | messy, udp | 0 | 17,356 | C5 not reset after a reboot, its gate down or its folder lost: 4; C5 not reset after a reboot, just accepted: 3 |
| 9211 | wild, xdp | 6 | 12,189 | C1/F1 never greeted, with a SYN flood: 4; C5 not reset after a reboot, with a SYN flood: 1 |
| 9212 | wild, xdp | 0 | 12,657 | C5 not reset after a reboot, just accepted: 9; C5 not reset after a reboot, never accepted: 3 |

No live connection was reset, nothing was read twice and no change was lost. The stray of seed 9209 was a packet on a reused port, 3 s after its phone dialled. The run's files were not kept, and it has not been traced. [A silent gate's entry](bugs/silent_gates_entry_strays.md) is the likeliest cause.

The simulation ran seeds 2000001 to 2020000 on the same build. Two failed, 2001755 and 2007497, each because a balancer sent one poll more than twice its quiet number in 5 s. Seed 1714241 passes.

## After the fixes to resets

The same command, on a machine with a load of 30 to 100. The first two runs had none of those fixes. Runs from 9311 had [new hashes written at once and peers' entries](bugs/new_phones_not_reset_after_reboot.md), and those from 9321 [handshakes' buckets](bugs/unaccepted_never_reset.md) too.
From 9311 on, a tracking entry could still stand in for [a silent gate's no](bugs/silent_gate_stops_resets.md), which was then taken out. No run came after that.

| Seed | Network and engine | Floods | Calls | What broke |
| --- | --- | --- | --- | --- |
| 9302 | wild, xdp | 0 | 14,755 | not reset: 1 |
| 9303 | wild, xdp | 6 | 14,605 | not reset: 2; never greeted: 2 |
| 9311 | wild, xdp | 9 | 14,143 | not reset, never accepted: 1; never greeted: 2 |
| 9312 | wild, xdp | 0 | 13,998 | not reset, never accepted: 1 |
| 9313 | wild, xdp | 5 | 13,803 | never greeted: 3 |
| 9314 | messy, xdp | 0 | 18,850 | not reset, folder lost: 6 |
| 9315 | messy, udp | 8 | 18,415 | not reset, never accepted: 1; never greeted: 5 |
| 9316 | wild, xdp | 0 | 15,142 | not reset, folder lost: 1 |
| 9317 | wild, xdp | 6 | 14,646 | never greeted: 1 |
| 9318 | wild, xdp | 0 | 14,241 | not reset, folder lost: 2; not reset, never accepted: 1 |
| 9321 | wild, xdp | 12 | 11,816 | never greeted: 1 |
| 9322 | wild, xdp | 0 | 12,444 | A13 not in the log: 1 |
| 9323 | messy, xdp | 7 | 17,542 | nothing |
| 9324 | messy, xdp | 0 | 16,445 | nothing |
| 9325 | wild, udp | 2 | 12,653 | B1-B6/C1 reset: 1; never greeted: 2 |
| 9326 | wild, xdp | 0 | 13,157 | B1-B6/C1 reset: 1; not reset, folder lost: 1 |
| 9327 | wild, xdp | 7 | 13,285 | not reset, folder lost: 2; never greeted: 2; A13 not in the log: 2 |
| 9328 | wild, xdp | 0 | 13,565 | nothing |

- **Folder lost.** In each such run the backend rebooted, and its gate later started with an empty or older folder. The phones that were traced had been waiting in silence, and two or more balancers had restarted. A copy of the hashes that lasts as long as the boot would cure it, and has not been built.
- **The two resets** were of phones that no server had accepted. Each dialled within 20 ms of a backend's stop, that backend heard the SYN along with others, and it had held the port's last call. If it answered, the reset was right. The record does not say which gate answered, so this is not settled.
- **Not in the log.** Each was a request that changed nothing. It has not been traced.

## With the wire recorded

A model tester made 56 runs of 90 s, three at a time, on a machine with a load of up to 240. 30 held. Seeds 10401 to 10406 ran `record_check.py`. The rest ran `wire_check.py`, which adds to it a record of each SYN-ACK and RST,
and can give the backends a stateful firewall (`--firewall yes`) or strike all three kinds of node at once (`--faults storms`). Both checkers judged each of those, and they differ only on the first run of 9326.

In 944,256 calls no live connection was reset, nothing was read twice, no packet strayed and no change was lost or missing from the log.

| Seed | Commit | Network and engine | Floods | Calls | What broke |
| --- | --- | --- | --- | --- | --- |
| 10401 | bd467ff | clean, xdp | 7 | 25,387 | nothing |
| 10402 | bd467ff | lossy, xdp | 0 | 16,456 | two reboots: 1 |
| 10403 | bd467ff | lossy, xdp | 7 | 15,940 | never greeted: 2 |
| 10404 | bd467ff | messy, xdp | 0 | 18,479 | nothing |
| 10405 | bd467ff | messy, xdp | 11 | 17,992 | nothing |
| 10406 | bd467ff | wild, xdp | 0 | 14,842 | nothing |
| 10407 | bd467ff | wild, xdp | 5 | 13,797 | nothing |
| 10408 | bd467ff | clean, xdp | 0 | 25,368 | folder lost: 10; two reboots: 2 |
| 10409 | bd467ff | clean, udp | 6 | 26,577 | nothing |
| 10410 | bd467ff | lossy, udp | 0 | 16,044 | nothing |
| 10411 | bd467ff | lossy, udp | 8 | 15,470 | two reboots: 2; folder lost: 1 |
| 10412 | bd467ff | messy, udp | 0 | 19,118 | nothing |
| 10413 | bd467ff | messy, udp | 7 | 18,582 | nothing |
| 10414 | bd467ff | wild, udp | 0 | 13,763 | nothing |
| 10415 | bd467ff | wild, udp | 8 | 13,572 | never greeted: 1 |
| 10416 | bd467ff | clean, udp | 0 | 24,427 | nothing |
| 10417 | bd467ff | clean, xdp | 8 | 24,248 | nothing |
| 10418 | bd467ff | lossy, xdp | 0 | 16,456 | folder lost: 1 |
| 10419 | bd467ff | lossy, xdp | 9 | 16,254 | nothing |
| 10420 | bd467ff | messy, xdp | 0 | 19,562 | folder lost: 8 |
| 10421 | bd467ff | messy, xdp | 9 | 19,199 | never greeted: 1 |
| 10422 | bd467ff | wild, xdp | 0 | 14,684 | nothing |
| 10423 | bd467ff | wild, xdp | 9 | 14,757 | nothing |
| 10424 | bd467ff | clean, xdp | 0 | 22,419 | folder lost: 9; two reboots: 1 |
| 10425 | 80422bf | clean, udp, firewall | 5 | 24,782 | last moment: 1 |
| 10426 | 80422bf | lossy, xdp, storms | 0 | 14,860 | nothing |
| 10427 | 80422bf | lossy, xdp, firewall, storms | 7 | 14,578 | never greeted: 2 |
| 10428 | 80422bf | messy, xdp, firewall | 0 | 16,209 | nothing |
| 10429 | 80422bf | messy, xdp, storms | 3 | 15,921 | nothing |
| 10430 | 80422bf | wild, udp, firewall, storms | 0 | 13,665 | folder lost: 13 |
| 10431 | 80422bf | wild, xdp, firewall | 10 | 13,575 | never greeted: 1; folder lost: 1 |
| 10432 | 80422bf | clean, xdp, storms | 0 | 20,172 | folder lost: 5 |
| 10433 | 80422bf | clean, xdp, firewall, storms | 6 | 20,008 | nothing |
| 10434 | 80422bf | lossy, xdp, firewall | 0 | 13,343 | nothing |
| 10435 | 80422bf | lossy, udp, storms | 6 | 11,987 | folder lost: 9 |
| 10436 | 80422bf | messy, xdp, firewall, storms | 0 | 14,339 | nothing |
| 10437 | 80422bf | messy, xdp, firewall | 8 | 13,531 | nothing |
| 10438 | 80422bf | wild, xdp, storms | 0 | 8,906 | nothing |
| 10439 | 80422bf | wild, xdp, firewall, storms | 6 | 9,372 | nothing |
| 10440 | 1db4766 | clean, udp, firewall | 0 | 25,577 | nothing |
| 10441 | 1db4766 | clean, xdp, storms | 5 | 20,721 | nothing |
| 10442 | 1db4766 | lossy, xdp, firewall, storms | 0 | 15,647 | nothing |
| 10443 | 1db4766 | lossy, xdp, firewall | 6 | 16,290 | folder lost: 1 |
| 10444 | 1db4766 | messy, xdp, storms | 0 | 16,658 | nothing |
| 10445 | 1db4766 | messy, udp, firewall, storms | 6 | 16,684 | folder lost: 7; not traced: 1 |
| 10446 | 1db4766 | wild, xdp, firewall | 0 | 14,462 | folder lost: 2 |
| 10447 | 1db4766 | wild, xdp, storms | 7 | 12,958 | nothing |
| 10448 | 1db4766 | clean, xdp, firewall, storms | 0 | 24,256 | folder lost: 9 |
| 10449 | 1db4766 | wild, xdp, firewall | 6 | 14,414 | never greeted: 1; last moment: 1 |
| 10450 | 1db4766 | wild, udp, storms | 0 | 13,452 | folder lost: 7 |
| 9325 | bd467ff | wild, udp | 2 | 14,069 | nothing |
| 9325 | 1db4766 | wild, udp | 2 | 14,019 | never greeted: 2 |
| 9325 | 1db4766 | wild, udp | 2 | 14,172 | never greeted: 1 |
| 9326 | bd467ff | wild, xdp | 0 | 14,004 | folder lost: 4 |
| 9326 | 1db4766 | wild, xdp | 0 | 14,173 | folder lost: 4; last moment: 1 |
| 9326 | 1db4766 | wild, xdp | 0 | 14,059 | folder lost: 2 |

Every case is the product's, and all but "never greeted" are phones that were not reset after a reboot.

- **Folder lost.** The backend rebooted, its gate later started with an empty or older folder, and two or three balancers had restarted. The record does not show what the third tracked. It includes stamped phones that sent only keepalives, which the lab's router strips.
- **Two reboots** came before [a phone that had not been accepted](bugs/second_reboot_forgets_handshake.md) spoke.
- **Last moment.** The server accepted the phone within 20 ms of the order to kill its host, and a balancer restarted, as [the leads](bugs/leads-resets.md) admit.
- **Never greeted.** Each phone dialled within 2 s of a flood's start, and was served once it spoke. The lab's fakes have options unlike the phones'. Two causes were then shown alone: [a flood's first second](bugs/floods_first_second_hides_phones.md), and [a handshake that is pushed out](bugs/pushed_out_phone_never_greeted.md).
- **Not traced.** A phone without timestamps went on sending for 45 s, with the folder kept and no balancer restarted. SYN floods had come before, so it may be the one in 260 that the [guarantees](../docs/guarantees.md#a-connection-that-has-gone) admit.

**The reset of seed 9326 was the checker's mistake.** It came again in one of three runs. The wire shows that the stopping backend answered the SYN, and that the other only heard an offer of it. `record_check.py` goes by the order in which its taps
wrote their notes, and so blames the wrong backend. The reset of seed 9325 did not come again in three runs, though its description is the same.

Three seeds ran again on e5085ea, which has the fixes to greetings, and every phone was greeted. In 10403 `record_check.py` made the same mistake about a stopping backend, and `wire_check.py` held.

| Seed | Network and engine | Floods | Calls | What broke |
| --- | --- | --- | --- | --- |
| 10403 | lossy, xdp | 7 | 15,580 | nothing |
| 10427 | lossy, xdp, firewall, storms | 7 | 14,564 | nothing |
| 9325 | wild, udp | 2 | 13,559 | folder lost: 1 |

### Looking for that reset again

`record_check.py` had also reported such a reset in seed 9301, with floods, in a run of 70 s. A model tester made 11 runs of `wire_check.py` on 2e1dfd9, of 70 s each and one at a time, with a load of 3 to 38.
The new seeds after 10501 were chosen because they stop backends often. Both checkers judged each record.

| Seed | Network and engine | Floods | Calls | What broke |
| --- | --- | --- | --- | --- |
| 9301 | messy, xdp | 5 | 17,358 | nothing |
| 9301 | wild, xdp | 5 | 11,844 | nothing |
| 9326 | wild, xdp | 0 | 12,272 | nothing |
| 10501 | messy, xdp | 2 | 16,970 | folder lost: 1 |
| 10544 | wild, xdp | 0 | 12,564 | nothing |
| 10544 | messy, xdp | 0 | 17,330 | nothing |
| 10567 | wild, xdp | 6 | 12,835 | nothing |
| 10570 | lossy, udp | 0 | 14,086 | nothing |
| 10589 | messy, xdp | 7 | 16,840 | folder lost: 5 |
| 10598 | wild, xdp | 0 | 12,634 | nothing |
| 10673 | wild, xdp | 7 | 11,880 | not reset after a removal: 1 |

Neither checker reported that reset, so the first reports of 9301 and 9325 are not settled. In these runs 48 phones were reset that no server had accepted, and 17 of those had been heard by several backends.
The wire names the backend that answered each, and each time that backend had stopped, crashed or passed a deadline.

- **Folder lost.** The backend rebooted, and its gate later started with an older folder. In 10589 all three balancers had restarted. In 10501 only one had, and the phone sent only keepalives. It was reset when it closed.
- **Not reset after a removal.** A backend answered a SYN about 25 ms before its removal was acknowledged, with the deadline already past, and its server never accepted the phone. The backend left the set and was added again 14 s later.
  The phone waited 40 s for a greeting, then sent for 20 s and drew no reset. It had timestamps, yet its bytes came to no backend. SYN floods had come before. The cause has not been traced, and the seed ran only once.

### What the checkers miss

`record_check.py` lets the crash of any backend that heard a SYN excuse a reset, and a deadline excuse one long after its `undrain`. It overlooks a second socket that reads nothing, and a dial that fails in the calm. `wire_check.py` checks these, and found none.
Its first draft raised three false alarms, and the table is by the corrected one: a phone's own last socket can hold its port, a gate calls its own server, and any gate that once had a 5-tuple may reset an orphan.

Neither checks how soon a reset or a health verdict comes, that a removal ends, or shares during faults. Neither uses a NAT, `apply`, a forced removal, a restore or an upgrade. Two answers to one SYN are only counted: 1,368 calls had them.

## Twenty more seeds

A model tester ran 11001 to 11012 on a1c4764 and 11013 to 11020 on b12db3b, for 90 s each and with 383,325 calls. It took turns with `record_check.py`, `wire_check.py` and a variant that adds balancers and cuts between them.
No live connection was reset, nothing was read twice or strayed, and no change was lost. Twelve held every promise, and these did not:

| Seed | What broke | By the tester's reading |
| --- | --- | --- |
| 11002, 11006, 11011 | 2, 1 and 1 phones not reset after a reboot | The gate's folder was lost |
| 11003 | 1 not reset | Probably the one in 260 after a flood; not proved |
| 11013 | 3 not reset | Accepted at the last moment, and all balancers restarted |
| 11014, 11019 | 1 each not reset | Never accepted, then two reboots |
| 11016 | A change took over 3 s | The checker's mistake: balancers were cut off, and then all controllers were down |

## After the changes to placing SYNs

A model tester who wrote none of those changes made nine runs of 90 s, three at a time, with 141,704 calls. Seeds 9601 to 9603 ran on a build from just before aa9ae72, 9604 to 9606 on 90776df, and the rest on 4bb5ef1 with the fixes
for [surplus SYNs](bugs/surplus_syn_finds_no_backend.md) and [leaps](bugs/leaps_stall_downloads.md). Those with a firewall ran `wire_check.py`. No live connection was reset, nothing was read twice or strayed, and no change was lost.

| Seed | Network and engine | Floods | Calls | What broke |
| --- | --- | --- | --- | --- |
| 9601 | clean, xdp, firewall | 11 | 15,793 | nothing |
| 9602 | lossy, xdp, firewall | 0 | 12,278 | folder lost: 4; refused: 1 |
| 9603 | lossy, xdp | 6 | 12,796 | folder lost: 1 |
| 9604 | messy, xdp, firewall | 0 | 16,181 | nothing |
| 9605 | messy, udp, firewall | 8 | 17,479 | nothing |
| 9606 | wild, xdp, firewall | 0 | 13,197 | folder lost: 12 |
| 9607 | wild, xdp, firewall | 7 | 12,772 | nothing |
| 9608 | clean, xdp, firewall, storms | 0 | 20,711 | folder lost: 4 |
| 9609 | clean, xdp | 6 | 20,497 | nothing |

- **Folder lost.** These phones were not reset after a reboot. In each case the backend's gate later started with an old or empty folder, and all three balancers restarted.
- **Refused.** The checker's mistake. The wire shows that backend 1 answered and reset that call 0.5 s after it was told to stop. For a call whose `connect` fails, even `wire_check.py` guesses the backend from who heard the SYN.

## 0.6.0

A model tester who wrote none of the code [listed the new promises](../tests/finds/promises.md#n-new-in-060) and ran 41 new seeds, each once, on four builds from 254d1bef to 8b9a4e01.
Each had one core of a busy machine, but for 20035 with three, and 40 to 65 s of faults. That gave 2,000 to 9,000 calls a seed, a third of what earlier runs had.
No live connection was reset, nothing strayed or was read twice, and no change was lost. Four phones of dead backends were not reset, and two live ones waited over 10 s.

`mixed_check.py` is new. To the wire check it adds lossy paths, lost large packets and replies, a zone's reboot, forced removals, spread drains, rebalances, caps, slow starts and `--balance connections`.
An *upgrade* run begins on 0.5.0, rolls every node and finishes the upgrade under load, and then has those faults.

| Check | Seeds that held; an asterisk means firewalls | Seeds that did not |
| --- | --- | --- |
| `record_check.py` | 20001, 20006 | |
| `wire_check.py` | 20002\*, 20004, 20007\*, 20009 | |
| The same, with storms | 20003, 20005\*, 20008, 20010\* | |
| `mixed_check.py` | 20011\*, 20015\*, 20017\*, 20018, 20021\*, 20023\*, 20024, 20027\*, 20028, 20029\*, 20030, 20032, 20041\*, 20101\* | 20012, 20014, 20020, 20026, 20038\* |
| The same, with an upgrade | 20013\*, 20016, 20019\*, 20022, 20036, 20037\*, 20039, 20040\* | 20102 |
| `tests/independent`, at a quarter of its load | 20035 | 20025, 20031 |

| Seed | What broke | By the tester's reading |
| --- | --- | --- |
| 20102 | 2 phones not reset after a reboot | [A bug in the upgrade](bugs/upgrade_hides_ends.md), now fixed. Seeds 20035 to 20041 ran after the fix |
| 20020, 20038 | 1 phone each not reset after a reboot | [An open bug](bugs/unaccepted_outlives_its_slot.md): no server had accepted it |
| 20026 | An answer took 45 s, of which 17 s had no excuse | Not traced. The phone had no timestamps, and links from the router to balancers were losing 30%, which is a known issue |
| 20012 | 22 phones reset by another backend | The checker's mistake: those were heirs, after a forced removal. The record holds by the corrected checker |
| 20014 | 1 call refused | The checker's mistake: a backend that was stopping answered it. This record holds too |
| 20025, 20031 | The checker crashed, and once mended counted too many repeats, and in 20025 late SYNs | Its mistakes: it could not read several lookups in a datagram, and took gates' reply probes for fake flows and SYNs. The tap does that counting, so these records cannot be judged again |
| 20025 | A fake SYN drew 15 packets, where the check allows 12 | Its gate restarted five times, and each restart begins the backoff anew. Not fixed |
| 20025 | One packet was dropped in no fault | A balancer did not ask the owner, 3.5 s after that gate's restart and 7 s after its own. Not traced |

Seed 20019 held by the checker's limit of 15 s, but had a wait of 10.4 s, which the brief counts as broken. Its phones were losing 2% of their packets.

The mixed check judges that none of the new things resets, strays or hangs a live connection. It also judges N6, N12, N16, the way up of N15, the start and end of N8, the rate of N10, and N5 for a phone that speaks.
It does not judge how soon a sick path is avoided or a silent phone is told, or how level the load is. It does not use eviction, `--on-drain`, `--balance load`, a drain by `--zone` or several services.

### Fuzzing

Twelve fuzzers ran for ten minutes each under ASan and UBSan, from an empty corpus and at idle priority. None found a fault.

| Fuzzer | Inputs | Minutes of user CPU |
| --- | --- | --- |
| `api_requests` | 899,136 | 2.9 |
| `balancer` | 159,004 | 6.6 |
| `balancer_frames` | 20,090,873 | 6.7 |
| `control_backup` | 1,016,726 | 2.9 |
| `control_store` | 125,705 | 2.9 |
| `copy_exchange` | 280,072 | 3.0 |
| `firewall_rule` | 1,069,776 | 0.8 |
| `gate` | 197,227 | 5.9 |
| `messages` | 1,422,713 | 6.7 |
| `operator_files` | 390,508 | 1.3 |
| `records` | 83,657 | 2.9 |
| `scenario` | 1,595,637 | 6.4 |

## Before many services

Seeds 21001 to 21024 ran once each on 4fe42505, with two cores apiece. Sixteen held. None of the rest was fixed.

| Seed | What the check found |
| --- | --- |
| 21005, 21011, 21019 | 2, 5 and 2 phones were not reset after their backend's reboot, in runs with SYN floods. Some had timestamps. This was not traced |
| 21010, 21015, 21022 | 2, 1 and 1 phones were not reset after a reboot. They had just or never been accepted, or their gate was down or had lost its folder |
| 21013 | One reset. The wire shows that backend 2 answered its SYN, and was removed by force 0.7 s before the reset and added again 0.4 s before it. The check blamed two other backends, so this is probably its mistake |
| 21020 | One stray: a packet of a connection that had closed came to the backend of its port's next connection |

## Tracing those failures

Those records and their flags were lost. So a model tester who had written none of the code made 21 runs of 65 s, with 241,016 calls, on those eight seeds and on 22001, 22003, 22005 and 22007. It then wrote the fixes too.
Each run had two cores of a crowded machine, and some had storms, firewalls or an upgrade. The build already had the fixes for [late packets](loose-entries.md#late-packets) and [unaccepted phones](bugs/unaccepted_outlives_its_slot.md). Fourteen held, and nothing strayed.

| Run | What the check found | Cause |
| --- | --- | --- |
| 21011, storms, twice | 1 and 4 phones not reset | [The folder was lost](bugs/lost_folder_stops_reboot_resets.md) after the reboot. Two had timestamps; the one traced sent only keepalives without them. The floods were not the cause, but the check's label for them hid every other circumstance |
| 21011, mixed | 1 phone not reset | It was accepted 30 ms before the crash. The heirs had its line and sent resets, which it did not take. By our reading no claim had reached a balancer, so its ACKs were shown to no heir |
| 21005, storms | 1 phone not reset | The heirs' numbers were out of date. Probably a flooded gate was unsure of its packets, which also kept them from the heirs. Its lookups were not recorded |
| 21005 and 21011, storms, twice each | 11 explanations named no holder | Balancers and gates had restarted, and a gate [gave no claims](dense-gates.md) until its programs were verified |
| 21015, mixed | A gate exited, and 26 phones were not reset | [An interrupted verifier](bugs/interrupted_verifier_ends_gate.md) |
| 21005, mixed | 1 reset | The checker's mistake. A rebalance closed it, and the server noticed only after a removal had begun |

A packet that every candidate has answered for, and that has been shown to no heir, now goes to all heirs. That has a budget of 2,000 boots a second, and stops with more than 400 ended boots. An heir still resets only a packet that fits both numbers of its line.

Seed 21013's reset did not recur. The check could lose a call's answerer in two ways: it missed relayed SYN-ACKs, and a tap that was held up could date a SYN before its call. With both mended, it knew the answerer of every connected call in the 21 runs.

Nine new seeds then ran on two later builds: 22100 to 22103, 22117, 22122, 22200, 22205 and 22216. Seven held. In 22100 and 22102, `tests/independent` found 56 and 25 packets dropped in no fault, and waits and unfinished handshakes with them.
Those that we read followed a gate's restart, while a balancer lacked its claims, as in seed 20025. Seed 22102 held once the census no longer waited for the verifier. Seed 22100 also had one SYN sent to a gate that had been dead for 2.1 s, by a balancer just out of a 2 s lag. That was not traced.

Seeds 22302, 22306, 22312 and 22315 ran with all of those fixes. The first two held. In each of the others, one phone that had timestamps but sent only keepalives was not reset until it closed.
In 22312 it was accepted while its backend was being killed, so nothing had a record of it. In 22315 its gate restarted with an empty folder, and was still verifying its programs when the backend crashed 4.5 s later. A gate now writes its claims during that wait too.

## Before the last fixes

Seeds 23001 to 23024 ran once each, with two cores apiece. Three were the independent check, twelve the mixed check (four with an upgrade from 0.5.0), six the wire check and three the record check.
Twenty-two held. No run had a stray, a double read, a lost change or a phone that was never reset. None had more than one service.

| Seed | What the check found |
| --- | --- |
| 23007 (mixed, wild, firewalls, upgrade) | One answer took 21.6 s beyond what its faults excuse |
| 23009 (mixed, clean, floods, firewalls) | Four sockets seemed to be closed outside a deadline |

### The wait in 23007 was TCP's backoff

The server wrote an answer of 235 kB while its link lost all large replies, which went on for 3.65 s more. The lab's router records each packet that its random loss of 4% takes.
For this connection it took one 7.36 s after the write and one after 14.79 s, and the answer flowed from about 29.8 s. Those are the fifth, sixth and seventh timeouts of a timer that starts at 0.23 s.
So both tries after the fault were lost by chance, which befalls one such connection in 625. Five others on that backend were answered at about the time of the fifth timeout, and one at the sixth.

The record does not show why the four earlier tries were not relayed. In those seconds the gate was killed and started, and one balancer was paused, one cut off and one crashed. The check was not changed, and still fails this record.

### The closes in 23009 were a rebalance's

Our first guess was that a gate closes what it held before a forced removal, even once it has been added again. It does not. This gate was restarting during its removal, and was added again 3 s later.
All four phones had been reset by then, and their sockets stayed open. A `hover rebalance --rate 5` began 4.4 s after that, and closed them 0.39, 0.60, 0.83 and 1.06 s into its run.

The check dates a socket's end by its phone's reset, but by no more than 1.5 s before the server noticed. For a reset that was 6 s older or more, it took those whole 1.5 s, which put the closes before the rebalance.
It now ignores a reset that is too old to be that socket's end. Nor does a rebalance any longer excuse a reset that came so long before it closed the socket. The record then holds.

## The release

Seeds 24001 to 24024 ran once each on 8812c848, with the same mix of checks and two cores apiece. Twenty-three held. None had more than one service.

In 24011 (mixed, lossy, floods), one phone without timestamps was never reset after its backend rebooted. It connected 29 ms after the lab had begun to kill that backend, and at most 0.16 s before the host died.
We infer that no record of it had reached the disk or an heir, which is a [known issue](../docs/known-issues.md#phones-that-are-never-told).

## Several services, for 0.6.1

Model testers ran `tests/finds/record/services_check.py`. On 0.6.0 one added a Linux NAT, rebalances, drain hooks and balancing by load, in a script that was not kept. Its 14 seeds had 191,349 calls and 552 faults, and no wrong byte, double read, stray or wrong pool.

| Seeds, on 0.6.0 | Result |
| --- | --- |
| 31004, 31112, 31113, 31208, 31212 | Held |
| 31001, 31005, 31006 | [Resets at a cap](bugs/cap_resets_connected_phones.md) |
| 31002, 31003, 31013, 31014, 31204 | One call each stalled for 15 s or more, on a reused port behind the NAT. That is open, and was not compared with plain Linux |
| 31003, 31013 | Three phones were not reset after a reboot or a removal |
| 31003 | Five wrong addresses, probably because the NAT changed ports |
| 31014 | One phone was not greeted while its gate was down |
| 31104 | A right eviction that the checker did not expect |
| 31108 | Void, since the tester's phones crashed |

Another ran the script unchanged for 100 s a seed, on builds from the middle of the work.

| Seeds | Result |
| --- | --- |
| 32001, 32002, 32003, 32005, 32006 | Held |
| 32004, with each node drawn from 0.6.0 and the new build | Held |
| 32000 | One phone was "never greeted" by a backend that was paused throughout. The checker lacks that excuse |
| 32007, mixed like 32004 | One phone was not reset after a reboot. One that connected as a cut of 12 s began, before a SYN flood, went ungreeted for 30 s. That is untraced |

A third gave the script a Linux NAT with round trips of up to 2.7 s, backends that call the services, rebalances, balancing by load, an eviction and an upgrade from 0.6.0. Its 22 seeds had 563,853 calls, 353 faults and 1,447 changes.
None showed a wrong byte, a double read, a stray, a lost change or a new connection on a draining backend. The machine's load often passed 100.

| Seeds, on 6f187247 and from 41030 on a later build | Result |
| --- | --- |
| 41000, 41001, 41002, 41028, 41030 | Held |
| 41004, 41016 | Mistakes of the checker's, since mended. 41004 also had second answers after forced removals |
| 41010, 41011, 41015, 41020 | Second answers, at round trips over 3 s or after forced removals. Three also had [own calls at the wrong pool](bugs/own_calls_follow_time_wait.md) |
| 41012, 41024, with upgrades | Only own calls that were answered at home. No open connection broke |
| 41035, with an upgrade | Two phones hung when a change met a balancer's restart |
| 41026 | [A restarted balancer's second answers](bugs/restarted_balancer_forgets_passed_syns.md), and [a removed host's own calls](bugs/removed_host_keeps_its_own_calls.md) |
| 41013, 41022, 41033 | Second answers under overlapping faults, not traced one by one, and the same own calls. One call in each is untraced |
| 41029, 41031, 41032 | Stalls behind the NAT. 41031 had plain Linux backends |
| 41037 | One missing reset of a known kind, and a slow phone that met the checker's own deadline |

**The stalls on reused ports are the NAT's.** Four traces showed a RST for the port's last connection crossing the NAT between the new SYN and its answer, after which the NAT drops the phone's packets.
Under the same load, plain Linux backends had 14 stalls and 8 late greetings, and Windhover had 9 and 7, and one hang.

A fourth ran it while the fixes for those landed.

| Seeds | Result |
| --- | --- |
| 42003, 42005, 42008, and 42009 with an upgrade | Held |
| 42000 | Under 52 overlapping faults: phones not reset, second answers, four hangs and three own calls at the wrong pool. It broke on 6f187247 too |
| 42001, with an upgrade | One stall of 23.7 s, which fits TCP's backoff |
| 42002 | Five own calls at the wrong pool, before that was fixed |
| 42004, with an upgrade | Eight hangs after [second answers](bugs/moved_slot_forgets_passed_syns.md). Also what 0.6.0 does to own calls, and phones not reset |
| 42006 | Four phones not reset, three of them answered twice after a forced removal |
| 42007, with an upgrade | Second answers and stalls. **Two established connections hung for good as a backend's firewall came back on.** See [below](#the-firewall-that-came-back) |
| 42010 | Three aborted phones were never reset after their backends lost their disks. Three second answers, and two late greetings. It held in one later run, on 5409ae2e. The three were not traced, but fit [a client of which no record is left](bugs/unrecorded_phone_is_never_told.md), since an abort takes its line out of the will |

## The firewall that came back

The record of seed 42007 is lost, so we repeated its faults with [a script](experiments/firewall_switching.py). 64 clients call through a gate or past it, half of them from one port each.
The backend's firewall goes off and on every few seconds, and the gate is upgraded from 0.6.0 meanwhile.

In four runs, three with the upgrade, 3 of 767 connections through the gate hung, and 4 of 805 that passed no gate.

Each hung connection had a sound socket, and a tracking entry in `TIME_WAIT`. The port's previous connection had left that entry, and the new one had opened while no rule tracked anything.
When tracking resumes, Linux refreshes only the entries of established connections. So the firewall drops every packet as invalid until the entry's two minutes are over, which outlasts a run.
The gate has no part in it. That fits the lost record, whose phones reuse ports, but cannot be proved of it.

Model testers then ran it on 87014d3a and on the fixes that followed, on a machine that was often overloaded. No run showed a double read, a stray, a lost change or a new connection on a draining backend.

| Seeds | Build | Result |
| --- | --- | --- |
| 53001 to 53009, 53012, 53024, 53028 | 87014d3a | All broke. Nine had second answers, which led to five finds, and four had own calls at the wrong pool. Most second answers were not traced one by one |
| 54001 to 54003 | 87014d3a | Second answers, own calls at the wrong pool, and one stall and one hang behind the NAT |
| 54004 | 87014d3a | Held |
| 55004, 55012, 55020, 77001 | During the fixes | Held |
| 55001 to 55003, 55005, 55008, 55016, 55021 | During the fixes | Broke, mostly by known causes. Untraced: second answers in 55001, 55002, 55008 and 55021, a client that a rebooted backend never accepted in 55005, and two own calls at the wrong pool as a gate was upgraded in 55016 |
| 47001, 47003 | Late in the fixes | Four stalls of 17 to 26 s, and one client that was never greeted. They are untraced |

## After the last fixes

A model tester ran 30 seeds on 529d413c and, from 61027, on the fixes that followed. They had 889,594 calls and 777 faults, on a machine whose load was about 90.
None showed a wrong byte, a double read, a stray, a lost change or a new connection on a draining backend. A seed may stand in several rows.

| Seeds, after 61000 | Result |
| --- | --- |
| 2, 6, 8, 9, 14, 18, 24, 26, 29, 30 | Held |
| 1, 3, 10, 12, 15, 16, 17, 21, 25, 28 | Second answers. They were not all traced, and led to finds on [a late repeat](bugs/repeated_answer_meets_a_second.md), [a skipped table](bugs/returning_balancer_skips_a_table.md), [missing weights](bugs/cut_off_balancer_lacks_the_weights.md) and [a waking balancer](bugs/waking_balancer_places_both_copies.md) |
| 28 | [A new host kept its own calls](bugs/new_host_keeps_other_ports_calls.md) |
| 1, 3, 4 | An own call at the wrong pool. The kernel's network lock is the suspect |
| 1, 3, 16, 17, 27, 28 | A client was not reset after a reboot, which fits the known issues |
| 20, 22 | Bugs of 0.6.0, in the middle of an upgrade |
| 5, 7, 11, 13, 15, 23 | Stalls that fit TCP's backoff |
| 12, 20, 28 | A hang behind the NAT, after an unanswered call from the same port. Plain Linux backends hung too, in 20 tries of 20 |
| 3, 7, 11, 13, 15, 17, 19, 27, 28 | Other stalls on reused ports, probably the NAT's |
| 10, 21 | One stall and one hang, untraced |

The tester had no time for these leads to second answers: SYNs beyond a balancer's `recent_attempts`, detoured offers whose relay changes, a restart beside a silent gate, a lossy balancer that disagrees on health, and a forced removal that is quickly undone.

Twelve more seeds ran on 72f90d3b, which lacks only two small fixes of the release, with four cores each. **Two held.** Again none showed a wrong byte, a double read, a stray, a lost change, a wrong pool or a new connection on a draining backend.

| Seeds, after 62000 | Result. Only the resets were looked into |
| --- | --- |
| 2, 6 | Held |
| 4, 12, with upgrades | 6 and 5 resets in the first 22 s, before the upgrade's end. A fleet of 0.6.0 alone showed the same kinds with those seeds, so we take them for its bugs |
| 4, 5, 7 to 12 | Clients that had been answered twice hung, stalled or were not reset: 1 to 9 in each |
| 1, 3, 5, 7, 10, 11 | Others hung, stalled or were never greeted: 2 to 10 in each, most of them behind the NAT or on a backend |
| 7, 9 | 6 clients in each were not reset after a reboot. All but one had never been accepted |
