# A restore undoes an undrain that altered nothing

- **Found by:** A model tester, on e2170fb.
- **Promise:** D4, B11, K2.
- **How it showed:** A backup was taken while a backend drained and the balancer was down. All disks were lost, and the set returned from that balancer. `undrain` was acknowledged, and the `hover restore` that the manual advises drained the backend again. With the undrain after the restore it stayed active.
- **Cause:** `Batch::changes_to_recover` (`src/control/batch.cpp`) knows what the store has decided since the fork only by `changed_at`. A request that finds the set already as asked leaves that alone. By the code, the same holds for `add` and `apply`.
- **Fix:** The first request to name a backend after a restore or a new epoch sets its `changed_at`, whether or not it alters it. The [merge by dates](../merging-histories.md) has since replaced this.
- **Test:** `tests/finds/store/test_restore_undoes_undrain.py`.
- **Cost:** Such a request makes a new version, once for each backend.
