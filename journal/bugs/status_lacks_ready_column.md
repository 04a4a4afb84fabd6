# Status did not show which controllers were ready

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** The runbook waits for `READY yes`, which only the balancers' table had.
- **Cause:** The column was missing.
- **Fix:** It is there.
- **Test:** `tests/finds/cli/test_status_lacks_ready_column.py`.
- **Cost:** Nothing.
