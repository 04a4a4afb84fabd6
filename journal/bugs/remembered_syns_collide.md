# Two SYNs that hashed alike pushed each other out of memory

- **Found by:** A model, from a test that failed now and then.
- **How it showed:** `test_moved_slot_forgets_passed_syns.py` failed 3 runs of 50, each time by one or two phones of 200.
- **Cause:** A gate's memory of passed SYNs had one cell for each hash. Among 100 SYNs two share one of 32,768 cells in one run of seven, and the forgotten one can be answered twice. A balancer's memory had the same fault: at 1,500 SYNs a second it lost one in 350 within 2 s. We had counted only the SYNs that a flood pushes out.
- **Fix:** Both have rows, of four and two cells, and a new SYN takes the place of the oldest.
- **Test:** `NoneOfAThousandPushesAnotherOut` in `tests/unit/gate_passed_syns_test.cpp`, and `NoneOfTheSynsOfTwoBusySecondsIsForgotten` in `tests/unit/balancer_health_test.cpp`.
- **Cost:** A few instructions for each SYN. The memory is the same, and a row is within one cache line.
