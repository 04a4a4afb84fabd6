# Going back to an older gate leaves the host's own calls hanging

- **Found by:** A model tester, in the first form of [the fix for a host's own calls](../own-calls.md). 0.6.0 did not have it.
- **Promise:** N25.
- **How it showed:** A gate that was not in the set went back to 0.6.0. Once the backend was added, its calls to its own server still went to the fleet, and the replies were dropped.
- **Cause:** The filter on the loopback outlives the process, and an older gate knows nothing of it.
- **Fix:** An older program cannot be taught, so the manual and the changelog have a step that removes the filter and its routes. The test follows that step.
- **Test:** `tests/finds/gate/test_older_gate_leaves_own_calls_hanging.py`.
