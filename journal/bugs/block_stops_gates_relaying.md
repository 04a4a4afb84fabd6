# One block stops gates from relaying changes

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A balancer that reached only the gates got no backend change once a prefix had been blocked.
- **Cause,** by reading: Gates hold no blocks, and `Shelf::add` lets a balancer follow only a whole copy.
- **Test:** `tests/finds/control/test_block_stops_gates_relaying.py`.
- **Status:** Open. No fix has been tried.
