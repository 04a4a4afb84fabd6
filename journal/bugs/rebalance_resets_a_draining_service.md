# A rebalance reset clients that could not dial again

- **Found by:** A model tester's lead, on 0.6.0.
- **How it showed:** While a service was being removed, with ten minutes to its deadline, a rebalance reset its clients. They were the longest silent, so they went first.
- **Cause:** A gate shed any of its connections. That moves a client only if its port still takes new ones.
- **Fix:** A rebalance passes over connections at ports that are dropped or being removed.
- **Test:** `tests/finds/drain/test_rebalance_resets_a_draining_service.py`.
- **What that broke:** It [still counted them](rebalance_empties_a_backend_for_a_draining_service.md).
