# A canary that hangs up on everyone stays in

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A canary of one backend read `up` while 556 to 597 of 1,800 clients failed in 18 s. In one pool with the others, under 100 did.
- **Cause,** by reading: `Laggards::tick` compares backends only within a pool. Comparing pools could send everyone to a small canary, so a fix must demand that half of the split's parts keep up.
- **Test:** `tests/finds/balancer/test_canary_that_hangs_up_stays.py`.
- **Status:** Open. No fix has been tried.
