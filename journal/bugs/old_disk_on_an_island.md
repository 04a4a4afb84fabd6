# A drained backend with an old disk takes phones on an island

- **Found by:** The model that made the fix beside it, as that fix's limit.
- **How it showed:** It opened 20 of 40 connections. With its own disk, none.
- **Cause:** [No node in reach had heard of the drain](old_disk_forgets_drain.md), and a disk cannot show from inside that it is old.
- **Fix:** A balancer that is out of touch with the quorum leaves out backends that no quorum has confirmed since they booted, if at least half of the weight remains. See [Unconfirmed boots](../unconfirmed-boots.md).
- **Test:** `tests/finds/drain/test_old_disk_on_an_island.py`.
- **Status:** Open if over half of the weight has rebooted, which cannot be told from a power cut.
- **Cost:** While the controllers are down, a rebooted backend gets no new connections, and the others up to twice their shares.
