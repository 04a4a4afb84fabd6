# A drain was confirmed though it was not on disk

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With a full disk, a backend that was reported drained opened 16 of 40 connections after a reboot.
- **Cause:** The failed write was logged and forgotten.
- **Fix:** It is tried again, and the gate confirms a drain only once it is on disk. Deleting the stale file instead is no cure: with no file, the gate takes the older set from the balancer that is behind. The find expected `drain` to succeed meanwhile; it now must fail just when the disk is full. See [gate-outlives-its-host.md](../gate-outlives-its-host.md).
- **Test:** `tests/finds/drain/test_drain_not_written_down.py`.
- **Cost:** A backend whose disk cannot be written is never reported drained, though it takes no phones and keeps its deadline. `remove --force` takes it out.
