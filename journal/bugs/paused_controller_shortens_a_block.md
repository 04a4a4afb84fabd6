# A pause shortens a block

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A controller was paused for 7 s. A block of 5 s that it took on waking got 200, and was never listed.
- **Cause:** Its peers' reports had waited through the pause, and their clocks were taken for fresh.
- **Fix:** A reading holds only within its round trip, and a slow one does not replace a better one. See [the fleet's time](../fleet-time.md).
- **Test:** `tests/finds/floods/test_paused_controller_shortens_a_block.py`.
