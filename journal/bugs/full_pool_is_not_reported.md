# A full pool was not reported if another had room

- **Found by:** A model tester.
- **How it showed:** No client of a service got in. `status` did not say `FULL`, and the alert's gauge was 0.
- **Cause:** The question was asked of the whole fleet.
- **Fix:** It is asked of each pool, and `status` names them.
- **Test:** `tests/finds/cli/test_full_pool_is_not_reported.py`.
