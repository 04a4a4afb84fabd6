# A host whose gate is paused keeps its own calls after a split

- **Found by:** A model tester's record, seed 54001 of `services_check.py`.
- **Promise:** N25.
- **How it showed:** 5 s after a split had taken a port from its pool, a host's own new calls still reached its own server. Its gate was paused.
- **Cause:** The programs went by the last list of far doors for good. For phones they stop answering 2 s after the process does.
- **Fix:** In a fleet whose services name another pool, own calls stay at home only while the gate takes phones. Otherwise they go to the fleet. So they do once the gate is [cut off](cut_off_gate_keeps_its_hosts_calls.md).
- **Cost:** If the gate of a pool's last backend is down, that host's own calls wait as any client's do. Such calls also come from the host's address, with segments of at most 1,280 bytes.
- **Test:** `tests/finds/own_calls/test_paused_gate_keeps_its_hosts_calls.py`.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open for the first 5 s of a cut, and for a gate that hears only nodes which have missed the split too. It cannot tell that from a fleet with no changes, and must go on serving. Also open if the split that it misses is the first to name another pool. A call can leave only if its address has a local route with another source. Giving every host those would change the source of calls in fleets of one pool, and leave each of them [with routes that an older gate keeps](older_gate_leaves_own_calls_hanging.md).
