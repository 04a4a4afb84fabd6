# `hover doctor` found no fault while changes waited for the clocks

- **Found by:** A model tester, by reading 0.6.1.
- **Cause:** Its check of the API asked only whether there was a quorum.
- **Fix:** It also reports `changes_wait`.
- **Test:** `tests/finds/cli/test_doctor_passes_while_changes_wait.py`.
