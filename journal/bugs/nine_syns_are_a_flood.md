# Nine SYNs from one port held a drain to its deadline

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** An empty backend's drain waited 585 s, though each SYN had been called off.
- **Cause:** They overflowed one row, which made the whole gate unsure for 35 minutes.
- **Fix:** A flow pushes out only its own entries in [the cache](../one-entry-one-handshake.md), and only that flow is in doubt.
- **Test:** `tests/finds/floods/test_nine_syns_are_a_flood.py`.
- **Cost:** A drain does not wait for a handshake that four later ones of its 5-tuple have overtaken.
