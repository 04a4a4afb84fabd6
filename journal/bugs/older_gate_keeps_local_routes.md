# An older gate keeps this release's local routes

- **Found by:** A model tester. It is a step back: 0.6.0 made no such routes.
- **Promise:** N25.
- **How it showed:** A gate went back to 0.6.0 and gave up an address. The host still took that address for its own.
- **Cause:** [The route that names a source](../own-calls.md#how-it-works) does not go with the address, and 0.6.0 does not know it.
- **Test:** `tests/finds/upgrade/test_older_gate_keeps_local_routes.py`.
- **Status:** Open, and no fix has been built. IPv4's routes cannot expire. A gate cannot remove them as it stops, since it does not know what will follow it, and without them a call can reach the wrong pool. The manual has a step for it.
