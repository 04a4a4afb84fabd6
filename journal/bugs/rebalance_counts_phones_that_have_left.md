# A rebalance went by spared connections that had ended

- **Found by:** Reading, in 0.6.1.
- **How it showed:** 300 clients of a draining service hung up. A rebalance then took their backend for empty, and said that 200 connections against none were even.
- **Cause:** The gate counted the spared connections only at a census, which may be minutes old, and the controller took that from a fresh total.
- **Fix:** The gate strikes each off as it ends.
- **Test:** `tests/finds/drain/test_rebalance_counts_phones_that_have_left.py`.
