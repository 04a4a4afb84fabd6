# A restore dropped most of the log

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After an old disk or an older backup, 10 of 11 entries were missing.
- **Cause:** Only entries from before the store's first were taken.
- **Fix:** Every entry whose request the store lacks is taken.
- **Test:** `tests/finds/store/test_restore_drops_log.py`.
- **Cost:** Nothing.
