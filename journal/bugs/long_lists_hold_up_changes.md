# Readers of long lists hold up changes

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** While a read token kept asking for a million blocks from eight addresses, `hover backend drain` gave up after 5 s.
- **Cause,** by reading: All of a controller's answers are written by two threads, in order of arrival.
- **Test:** `tests/finds/stress/test_long_lists_hold_up_changes.py`.
- **Status:** Open. No fix has been tried.
