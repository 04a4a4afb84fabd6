# A second rebalance did not wait if it met another controller

- **Found by:** A model tester.
- **How it showed:** The second command reported the first one's closes as its own.
- **Cause:** Each controller knew only of its own rebalance.
- **Fix:** A controller tells the others of each renewal. They answer `waiting` to any other rebalance, but take over the same one. Two that start within one message's delay both run, and each gate still follows only one.
- **Test:** `tests/finds/drain/test_second_rebalance_does_not_wait.py`.
