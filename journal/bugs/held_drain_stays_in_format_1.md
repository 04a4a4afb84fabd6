# In format 1, repeating a drain that a new gate held did nothing

- **Found by:** A model tester, in the fix for [second_migration_resets_phones](second_migration_resets_phones.md).
- **How it showed:** The repeat said "Already so", and all 20 connections stayed.
- **Cause:** Only format 2's edits started such a drain afresh.
- **Fix:** Format 1's do too.
- **Test:** `tests/finds/upgrade/test_held_drain_stays_in_format_1.py`.
