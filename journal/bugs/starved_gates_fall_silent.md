# Starved gates fall silent, and phones wait

- **Found by:** The suite. The journal had admitted that `overload` fails about one run in 16.
- **How it showed:** Run by itself on an idle machine, `overload` had 42 waits over 10 s and connected 98.7% of its phones. Up to 80 of 96 gates read as unhealthy. Nobody was reset. On a busy machine the same build passed, and so did four earlier ones.
- **Cause:** The scenario gives 96 gates 0.48 of a core in all, and they want 0.44 to 0.46 when it passes. In the failing run they took 0.52, and etcd and the servers, which are not starved, took 45% more than usual too. So the same work cost more CPU, probably from waking idle cores. A gate that overdraws its share is stopped for seconds, and answers neither polls nor lookups.
- **A wrong guess:** We had moved the test to the stage where it runs alone, to make it steadier.
- **What failed:** [Ten missed polls in place of six](../experiments/patient-polls.patch). A gate that answers 0.8 s late is then never taken for silent, so that marked test passes. But every crash is found 0.4 s later, which fails five unit tests, and a starved gate is stopped for seconds anyway.
- **Fix to try:** A gate that is short of CPU should put off its examinations, mending and repeats, and keep its share for polls and lookups.
- **Test:** `test_an_overload_breaks_nothing_and_ends_with_its_cause` in `tests/system/test_scenarios.py`, unchanged. `test_a_fleet_that_cannot_carry_its_packets_only_makes_phones_wait` now runs the same variant too, so a reset or a stray still fails the suite.
- **Status:** Open.
