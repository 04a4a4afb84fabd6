# Blocks that had ended came back into force

- **Found by:** A model tester.
- **How it showed:** One controller's clock was ten years behind, and another controller was down. Once the two that were left had restarted, the balancer again blocked prefixes whose blocks had ended. 0.6.0 did not.
- **Cause:** While the clocks that a controller has read disagree, `Clocks::unix_ms` (`src/control/store/clocks.cpp`) gives the earliest time that it can be, and the controller passes that to the balancers. The store keeps bundles that have ended, with their expiry, so by that time they are all in force.
- **Test:** `tests/finds/floods/test_ended_blocks_return.py`.
- **Fix:** A controller tells no time that it does not know. A request also marks each bundle that it finds expired. One time for the whole list was tried first, but a joined history with a fast clock then lifted blocks that it had never seen.
