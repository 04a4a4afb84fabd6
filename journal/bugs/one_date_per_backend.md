# A restore leaves out a change that nobody has countermanded

- **Found by:** A model tester, on a215302.
- **Promise:** B11, D4, K2, A9.
- **How it showed:** All disks were lost, and the set returned from a balancer that had missed a drain. After an `apply` of the same list with no states, or a `weight`, the restore exited 0 and the backend stayed active. Where the balancer had missed the `undrain` of a removal, the controllers ended that removal by themselves, and the restore did not bring the backend back.
- **Cause:** A backend has one date for its state and its weight, an `apply` dates every backend, and the end of a removal counts as a request ([merging-histories.md](../merging-histories.md)).
- **Fix:** Open. Restoring before any other request avoids the first two.
- **Test:** `tests/finds/control/test_one_date_per_backend.py`.
