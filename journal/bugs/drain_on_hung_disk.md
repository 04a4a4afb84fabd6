# A hung disk stopped a gate's lookups

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After a drain on a frozen file system, 13 of 30 unstamped phones hung when a balancer stopped.
- **Cause:** The set was written and synced in the gate's only loop.
- **Fix:** A thread reads and writes the folder. See [gate-outlives-its-host.md](../gate-outlives-its-host.md).
- **Test:** `tests/finds/drain/test_drain_on_hung_disk.py`.
- **Cost:** One thread. A drain's confirmation can take one more poll.
