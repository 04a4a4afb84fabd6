# A restore succeeds without what only the backup has

- **Found by:** A model tester, on e2170fb.
- **Promise:** K2, B11, and api.md's "both are kept".
- **How it showed:** In three ways, each with exit 0. (1) The fleet was founded again with its balancer down, took an add, lost power, and took another. The restore brought back none of the backup's 10 backends; without the power cut, all. (2) After the set had returned from a lagging balancer, a backup from mid-deploy was restored and then the newest. The backend stayed draining; with only the newest it was active. (3) After the same return a port was added, and the backup's own new port did not come back; without that add it did.
- **Cause:** `Batch::changes_to_recover` (`src/control/batch.cpp`). (1) It takes the first later epoch for the fork, before it looks for a founding, so `inherited` is a counter of an unrelated history. (2) What an earlier restore recovered gets a new `changed_at`, and passes for a later decision. (3) `settings_for` (`src/control/footing.cpp`) treats all ports as one field.
- **Fix:** The founding is looked for first, what a restore took from a backup does not count as later, and ports are merged one by one. The [merge by dates](../merging-histories.md) has since replaced this.
- **Test:** `tests/finds/store/test_restore_skips_backends.py`.
- **Cost:** Nothing.
