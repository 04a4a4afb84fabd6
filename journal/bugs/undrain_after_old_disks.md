# After a boot from old disks, an earlier drain can still undo an undrain

- **Found by:** A model tester, on bd467ff.
- **Promise:** B11, D4, K2.
- **How it showed:** As in [old_disks_undo_requests](old_disks_undo_requests.md), the disks and the listed balancer lacked a drain, and an `undrain` was acknowledged. The backend drained again when a balancer that is not listed returned with the drain. It also did at the restore, if the controllers had rebooted once more while the listed balancer was down.
- **Cause:** The `undrain` is dated, but below the drain, and `later_since` (`src/control/footing.cpp`) moves no date. The balancer's set has a later `changed_at` for that backend, so it passes for the store's own future. A backup does too while a doubt lasts.
- **Fix:** A set of the same epoch that has given one of the store's counters to another request is no future of the store's, so the requests since the last doubt are moved above it (`parted_at_doubt`).
- **A wrong turn:** Comparing dates, and not entries, took a balancer's guess at the date of stamps for such a request.
- **What that left:** The proof is gone if the lost history changed the same entries again, and a second doubt that ends before the restore hides the requests before it from a balancer's set.
- **Second fix:** In format 2 the undrain has [a later date](../dated-requests.md), which nothing rewrites, so no proof is needed. The test now has the second reboot before the balancer's return.
- **Test:** `tests/finds/store/test_undrain_after_old_disks.py`.
