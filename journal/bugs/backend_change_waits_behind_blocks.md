# A backend change waits behind a long block list

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A balancer 20 ms from the controllers missed 900,000 blocks, and got a later drain many seconds after its acknowledgement.
- **Cause:** A balancer takes a version only whole, at 32 datagrams for each round trip.
- **Fix:** A balancer follows a version's services without waiting for its blocks ([the decision](../blocks-that-lag.md)).
- **Test:** `tests/finds/floods/test_backend_change_waits_behind_blocks.py`.
