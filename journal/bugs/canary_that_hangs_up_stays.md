# A canary that hangs up on everyone stays in

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A canary of one backend read `up` while 556 to 597 of 1,800 clients failed in 18 s. In one pool with the others, under 100 did.
- **Cause:** `Laggards` compared backends only within a pool.
- **Fix:** Balancers also compare the pools of a split, and name one only while half of the split's parts keep up. Its gates still leave only if most of their own clients failed. In one run 123 clients failed.
- **Cost:** None was seen.
- **Test:** `tests/finds/health/test_canary_that_hangs_up_stays.py`.
