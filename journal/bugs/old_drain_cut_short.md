# A new deadline cut short a drain that 0.3.0 began

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After an upgrade, `hover settings --drain-deadline-s 2` reset 21 of 21 phones 13 s into a drain of 600 s.
- **Cause:** Such a drain's id holds no deadline, so it takes the fleet's present one.
- **Fix:** The change is refused while such a drain runs, and names it. Writing the former deadline into the drain would give it a new id, and so begin it again.
- **Test:** `tests/finds/upgrade/test_old_drain_cut_short.py`.
- **Cost:** The operator must end that drain first, or repeat it with `--deadline-s`.
