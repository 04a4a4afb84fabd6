# A rebalance of a split service said "even" too soon

- **Found by:** A model tester.
- **How it showed:** With a split of 50 to 50, the command ended with `even` while a backend held 1.38 times its share.
- **Cause:** A closed client counted towards its pool's shares until it was back in that pool. Those that dialled into the other pool never were.
- **Fix:** It counts until it is back in any pool that shares a port with its own. Counting over the whole fleet would let an unrelated pool's growth hide clients that are slow to return.
- **Test:** `tests/finds/drain/test_rebalance_says_even_after_a_split.py`.
