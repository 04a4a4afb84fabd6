# Readers of long lists hold up changes

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** While a read token kept asking for a million blocks from eight addresses, `hover backend drain` gave up after 5 s.
- **Cause:** All of a controller's answers are written by two threads, in order of arrival.
- **Fix:** Answers to write tokens have two threads of their own, as their reads already had places of their own.
- **Test:** `tests/finds/channel/test_long_lists_hold_up_changes.py`.
