# A forced removal drops its deadline without a word

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** D2, A3.
- **How it showed:** `remove A B --deadline-s 600` was refused with "drain them first, go in steps, or force it". With `--force` added it exited 0, and 43 of 60 phones were reset within 3 s. After a drain first, none was.
- **Cause:** For `remove`, `force` both skips the capacity rule and abandons the backend (`Edit::edit_member`, `src/control/roster.cpp`). The refusal offers it for the first meaning, and `deadline_s` is accepted beside it and ignored.
- **Fix:** `remove` with both `force` and `deadline_s` gets 400, and says to drain first.
- **Test:** `tests/finds/drain/test_forced_removal_ignores_deadline.py`.
- **Cost:** A script that gave both must drop one.
