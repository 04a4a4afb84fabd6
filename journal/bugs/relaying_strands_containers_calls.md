# Relayed replies never reach the host's own containers

- **Found by:** A model tester.
- **Promise:** N3, N27.
- **How it showed:** While a gate relayed its replies, 5 of 5 calls from its container hung.
- **Cause:** It sent their replies to a balancer too. By our reading it also wrapped them for a router, in a fleet that names any.
- **Fix:** A reply to a guest leaves bare and directly.
- **Test:** `tests/finds/own_calls/test_relaying_strands_containers_calls.py`.
- **Cost:** A host with containers looks up one more route for each reply that is relayed or wrapped. That was not timed.
