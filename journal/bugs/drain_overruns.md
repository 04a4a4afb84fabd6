# A drain ran past its deadline

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** In three cases 20 of 20 sockets were open 15 s past the deadline.
- **Without a quorum:** Not a bug. A gate that closed on its own clock could not honour an `undrain` across a partition, and a reset is worse than a late end. The test now asserts that the drain waits, and ends when the quorum returns.
- **Cut off throughout its removal:** Fixed with [forced_removal_tells_nobody](forced_removal_tells_nobody.md).
- **Every node restarts, and the gate loses its folder:** No node but the gate stored when a drain began. Now each controller does, in its [recollection](../recollection.md). This case's test is no proof of that: on a busy machine it passed twice without the fix, for a reason that was not traced. [removal_restarts_deadline](removal_restarts_deadline.md) fails without it.
- **Test:** `tests/finds/drain/test_drain_overruns.py`.
