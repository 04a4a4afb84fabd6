# A controller's restart ends a slow start

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** 30 s into a slow start of 600 s, a backend got about 500 of 2,000 clients where 45 were due.
- **Cause,** by reading: The start's time is only in the first controller's memory, and `Leveller::observe` takes all that it first sees for warm.
- **Test:** `tests/finds/balancer/test_controller_restart_ends_slow_start.py`.
- **Status:** Open. No fix has been tried.
