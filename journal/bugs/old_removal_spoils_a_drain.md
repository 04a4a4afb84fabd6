# A removal that was called off in a lost history spoils a later drain or apply

- **Found by:** A model tester, on bd467ff.
- **Promise:** B7, B11, D4, K2, A9.
- **How it showed:** All disks were lost, and the set returned from a balancer that had a removal and lacked its `undrain`. A `drain` of that backend was acknowledged, the controllers ended the removal, and the restore made the backend active. With an `apply` that gave no states in place of the `drain`, the backend went on draining after the restore.
- **Cause:** The end of a removal clears the drain, so `Merger::take` (`src/control/merge.cpp`) takes the backup's state though the store's drain has the later date. An `apply` turns `leaving` into `draining`, and `asks_for` (`src/control/dates.cpp`) counts that as a request for a drain.
- **Fix:** Only `drain` dates a drain and not the place, so a former member whose drain has the later date comes back draining. An `apply` that only keeps a leaving backend in the set dates no drain.
- **Cost:** That drain begins again, with the fleet's deadline.
- **Test:** `tests/finds/drain/test_old_removal_spoils_a_drain.py`, and the model in `tests/unit/control_merge_test.cpp`.
