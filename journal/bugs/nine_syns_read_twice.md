# Nine SYNs from one port let any closed connection be read again

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After them, one late segment of another flow was read twice.
- **Cause:** One eviction made the whole gate take cookies on trust, and the grave had gone.
- **Fix:** [Spent cookies](../spent-cookies.md), and losses kept by row and by flow in [the cache](../one-entry-one-handshake.md).
- **Test:** `tests/finds/handshake/test_nine_syns_read_twice.py`.
