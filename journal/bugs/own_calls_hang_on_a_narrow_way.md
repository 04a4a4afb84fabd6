# A host's own long messages hang on a narrow way

- **Found by:** A model tester, in the first form of [the fix for a host's own calls](../own-calls.md). 0.6.0 did not have it.
- **Promise:** C9.
- **How it showed:** 20 kB to another pool's service never arrived over a link of 1,350 bytes, or past a hop of 1,300.
- **Cause:** TCP sized its segments for the loopback, and for IPv4 learnt of no narrower way.
- **Fix:** The local route that names the source has an MTU of 1,280.
- **Test:** `tests/finds/own_calls/test_own_calls_hang_on_a_narrow_way.py`.
- **Cost:** All of the host's calls to such an address use small segments. An older call to an address with no far door has no such route, and keeps the size that its server offered.
