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
