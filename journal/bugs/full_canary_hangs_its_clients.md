# A full canary left its part of the clients unanswered

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With a split of 80 to 20 and a cap on the canary, a fifth of 200 clients got no answer in 15 s.
- **Cause:** Every bounce and every repeat drew the same pool.
- **Fix:** [A SYN that a full pool bounces](../pools-and-shares.md#a-full-pool) goes to the pools of its split that have room.
- **Test:** `tests/finds/placement/test_full_canary_hangs_its_clients.py`.
- **Cost:** 2 MB in each balancer.
