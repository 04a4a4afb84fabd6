# A split to a drained canary was accepted

- **Found by:** A model tester.
- **How it showed:** With `default=95 canary=5` and the canary drained, `service split default canary=100` succeeded, and 40 of 40 new clients failed.
- **Cause:** The guard skipped a pool that was empty already, on any port, even a removed one. And splits were not checked against the backends' health at all.
- **Fix:** No open port's share of an empty pool may grow. Splits and moves also pass [the guard of the last server](../guards-by-effect.md).
- **Tests:** `tests/finds/changes/test_split_to_a_drained_canary.py`, and `ASplitOrAMoveMayNotLeaveAPortToAServerThatIsDead` in `tests/unit/control_health_test.cpp`.
