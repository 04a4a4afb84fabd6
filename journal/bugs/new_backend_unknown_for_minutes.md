# A cut-off balancer did not learn of a new backend

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 11 of 49 of that backend's phones hung after a rehash.
- **Cause:** Only the new gate had the set, and in a large fleet it greeted a given balancer once in 14 minutes.
- **Fix:** A member greets each balancer that has not polled it since it joined: every second at first, and in the end once a minute.
- **Test:** `tests/finds/claims/test_new_backend_unknown_for_minutes.py`.
- **Cost:** A listed balancer that is down is sent one greeting a minute by each gate.
