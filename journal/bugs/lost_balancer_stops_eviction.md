# Nothing is evicted while half of the balancers are down

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With one balancer of two stopped, a dead backend was still a member after 30 s, where the setting was 5.
- **Cause,** by reading: Eviction needs reports from more than half of the balancers that are known to run.
- **Test:** `tests/finds/resets/test_lost_balancer_stops_eviction.py`.
- **Status:** Open. No fix has been tried.
