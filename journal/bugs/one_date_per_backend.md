# A restore leaves out a change that nobody has countermanded

- **Found by:** A model tester, on a215302.
- **Promise:** B11, D4, K2, A9.
- **How it showed:** All disks were lost, and the set returned from a balancer that had missed a drain. After an `apply` of the same list with no states, or a `weight`, the restore exited 0 and the backend stayed active. Where the balancer had missed the `undrain` of a removal, the controllers ended that removal by themselves, and the restore did not bring the backend back.
- **Cause:** A backend had one date for its state and its weight, an `apply` dated every backend, and the end of a removal counted as a request ([merging-histories.md](../merging-histories.md)).
- **Fix:** A backend's place in the set, its drain and its weight have a date each, and a request dates only those that it names or alters. The end of a removal dates none. A part that is older than its entry has a note (`src/control/parts.cpp`).
- **What failed:** The notes were abandoned entries at first, like the others. An older controller would have listed them as gates that had not confirmed an `apply`, so they are removed ones.
- **Cost:** Up to 4,096 entries in the set, and none before a loss of the store. Beyond that a backend has one date again.
- **Test:** `tests/finds/changes/test_one_date_per_backend.py`, and `tests/unit/control_merge_test.cpp`.
