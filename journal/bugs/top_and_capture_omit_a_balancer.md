# `top` and `capture` omit a balancer in silence

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With one of two balancers cut off from the controllers, half of the traffic was missing, and neither command said so.
- **Cause,** by reading: Both ask only the balancers that are up, and name none of the others.
- **Test:** `tests/finds/operator/test_top_and_capture_omit_a_balancer.py`.
- **Status:** Open. No fix has been tried.
