# Going back to an older gate leaves the host's own calls hanging

- **Found by:** A model tester, in the first form of [the fix for a host's own calls](../own-calls.md). 0.6.0 did not have it.
- **Promise:** N25.
- **How it showed:** A gate that was not in the set went back to 0.6.0. Once the backend was added, its calls to its own server still went to the fleet, and the replies were dropped.
- **Cause:** The filter on the loopback outlives the process, and an older gate knows nothing of it.
- **Fix:** The filter does nothing unless a flag in the tables is set. That flag is the upper half of a word which every older gate clears as it starts. The first fix was a step in the manual.
- **What is left:** The local routes stay, and no program can remove them. They do harm only if the older gate gives up their address, so the manual keeps a step for that. A gate cannot remove them as it stops, since calls need them while its process is down.
- **Test:** `tests/finds/upgrade/test_older_gate_leaves_own_calls_hanging.py`.
