# One fast clock of three erases blocks

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** One controller was two hours ahead, and restarted. A block that reached it at once erased another that had an hour left.
- **Cause:** Until it had heard a peer, the median of the clocks was its own.
- **Fix:** A change waits until the median of all the clocks is known. See [the fleet's time](../fleet-time.md).
- **Test:** `tests/finds/floods/test_one_fast_clock_erases_blocks.py`.
