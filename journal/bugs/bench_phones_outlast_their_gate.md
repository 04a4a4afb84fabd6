# The backend's benchmark lost its phones on a shared core

- **Found by:** The test suite, on shared cores. 0.5.0 does it too.
- **How it showed:** "Of 827912 phones, 827868 were answered". With four copies on one core, 12 of 12 runs failed, each 44 short.
- **Cause:** A thread started and stopped the phones, and on a shared core it was seconds late. The gate's counters showed 540 repeated SYN-ACKs, and SYNs bounced. Probably each repeat did milliseconds of the phones' softirq work, until the gate had not ticked for 2 s and rightly took no connections. The phones also counted each repeat as an answer, which could hide a loss.
- **Wrong guesses:** The gate's new list of living connections, and a full backlog on the core, which dropped nothing.
- **Fix:** The phones' program keeps time itself, and stops before the first repeat is due. It counts one answer for each SYN.
- **Test:** `test_bench_gets_right_answers[backend]` in `tests/system/test_benchmarks.py`.
- **Cost:** A coarse clock reading and two counters for each phone, with or without a gate.
