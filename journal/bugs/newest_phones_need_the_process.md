# A gate's newest phones waited for its process

- **Found by:** A model tester, in [the fix for lookups while a gate's process is down](lookups_need_the_process.md#the-fix).
- **Promise:** C3.
- **How it showed:** 30 phones without stamps connected just after their gate was killed. At a rehash 22 hung, which was all that moved.
- **Cause:** The programs opened those connections after the last poll. A balancer that had the gate's earlier claims never asked it.
- **Fix:** A lookup that is overdue goes to every silent gate's programs, on the budget for long odds.
- **What is left:** With many gates down at once, that budget may run out before the owner is asked.
- **Test:** `tests/finds/lookups/test_newest_phones_need_the_process.py`.
