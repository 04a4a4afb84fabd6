# Other pools' weights had a backend refused

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Beside 53 backends of weight 1,000, one of weight 1 could not join a pool of its own.
- **Cause:** The check added up all the pools.
- **Fix:** It checks each pool by itself.
- **Test:** `tests/finds/placement/test_other_pools_weights_refuse_a_backend.py`.
- **Cost:** None.
