# A rebalance resets an even service's clients to make up for those that it spares

- **Found by:** A model tester.
- **Promise:** N10.
- **How it showed:** The default service had 100 clients on each of two backends. One backend also held 300 of a service that was being removed. A rebalance made 170 resets among the 200, left them all on the other backend, and exited with 1.
- **Cause:** A rebalance [passes over connections](rebalance_resets_a_draining_service.md) at ports that take no new ones. But `Thinning::surplus` and the `Rebalancer` still count them, so the gate sheds every other connection in their place.
- **Test:** `tests/finds/resets/test_rebalance_empties_a_backend_for_a_draining_service.py`.
- **Status:** Open. No fix has been tried.
