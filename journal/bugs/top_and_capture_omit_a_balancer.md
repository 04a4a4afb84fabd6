# `top` and `capture` left out a balancer, and said that nothing was missing

- **Found by:** A model tester.
- **How it showed:** One balancer of two was cut off from the controllers. Both commands showed about half of 60 calls, and named no silent node.
- **Cause:** They asked only the balancers that were up, and named only those that had been asked.
- **Fix:** They ask every balancer that the controller knows of.
- **Cost:** While one is down, each waits about 0.5 s for it.
- **Test:** `tests/finds/cli/test_top_and_capture_omit_a_balancer.py`.
