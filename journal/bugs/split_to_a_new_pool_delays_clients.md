# Clients wait 1 s after a split to a pool that has never had the address

- **Found by:** A model tester. 0.6.0 has it too.
- **How it showed:** At 300 calls a second, 26 clients waited for their second SYN.
- **Cause:** Balancers hear of a split before gates do, and a gate opens a door only once its host has the address.
- **Test:** `tests/finds/placement/test_split_to_a_new_pool_delays_clients.py`.
- **Status:** Open, and no fix has been built. With a split to 0% first, or one that leaves the old pool a half, no client waited. Balancers could keep the old split until the new doors are open, but each would change over at its own time, and copies of a SYN would then go to two pools.
