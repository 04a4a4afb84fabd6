# Replies ignored the host's rules for the service's address

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A server with `ip rule from SERVICE lookup 100` lost 10 of 10 phones when its gate started.
- **Cause:** The programs asked for a route with no source, since the gate's own rule would have answered.
- **Fix:** The gate's rule now says `iif lo`, which a program's question passes by, and the programs ask with the packet's source. While 0.4.0's rule is still there they ask again with none.
- **Test:** `tests/finds/paths/test_source_routes_ignored.py`.
- **Cost:** None. Routing by `SO_MARK` is still not followed.
