# Backends were evicted while their gates' programs ran

- **Found by:** A model tester.
- **How it showed:** With eviction on and one balancer, 150 of 160 gates' processes were killed. Their hosts, servers and programs stayed up, yet 9 to 46 backends were removed by force within seconds. With only 37 of them killed, four were evicted in one run of a few. With two balancers and 160 of 170 killed, six were evicted and six phones were reset.
- **Cause:** A balancer has 100 knocks a second for silent gates, and 20 at once, and `Poller::knock` (`src/balancer/poller.cpp`) counts one that it cannot pay for as lost. It then stops reporting that the gate's programs run. The gates that do get their knocks count as heard, so the rule that spares a fleet with over a third silent does not apply.
- **Test:** `tests/finds/record/test_many_stopped_gates_are_evicted.py`.
- **Status:** Open.
