# An undrain hangs a routed container's calls

- **Found by:** A model tester, in the first form of the fix for [drained_host_takes_its_containers_calls](drained_host_takes_its_containers_calls.md). It was never released.
- **Promise:** C1.
- **How it showed:** 10 of 600 connected calls hung over five undrains.
- **Cause:** The gate takes phones a moment before its doors cease to be far. A call could then go to the fleet and land on its own host. Once it had a socket there, its segments lost their mark and went round the gate.
- **Fix:** The programs decide both by one word, which says whether the gate takes phones.
- **What failed:** Keeping the mark on such a call. 9 of 585 still hung. We infer that the kernel forwards no packet for which it has found a socket.
- **Test:** `tests/finds/own_calls/test_undrain_hangs_a_routed_containers_calls.py`.
