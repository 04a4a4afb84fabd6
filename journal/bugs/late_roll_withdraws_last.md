# A controller's late answer withdrew the last balancer

- **Found by:** A model tester, on the work for 0.5.0.
- **Promise:** B1, B13, C3.
- **How it showed:** The controllers' messages to one balancer came 8 s late. Its peers crashed and one gate's process died. The router then had no balancer for 6.3 s. Without the lag it stayed.
  0.4.0 passes.
- **Cause:** `Peers::hear()` dates a `Roll` from its arrival, and nothing ties it to a question.
- **Test:** `tests/finds/withdrawal/test_late_roll_withdraws_last.py`.
- **Fix:** A balancer now leaves only when it has lost most gates. A `Roll` still has no age, so with most gates silent a late one can still mislead.
