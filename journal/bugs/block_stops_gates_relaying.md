# One block stops gates from relaying changes

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A balancer that reached only the gates got no backend change once a prefix had been blocked.
- **Cause:** Gates hold no blocks, and `Shelf::add` lets a balancer follow only a whole copy.
- **Fix:** A balancer follows a version's services without waiting for its blocks ([the decision](../blocks-that-lag.md)).
- **Test:** `tests/finds/floods/test_block_stops_gates_relaying.py`.
