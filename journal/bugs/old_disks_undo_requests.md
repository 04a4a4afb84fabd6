# After a boot from old disks, a restore gets the order of requests wrong

- **Found by:** A model tester, on a215302.
- **Promise:** B11, D4, K2.
- **How it showed:** All three controllers booted from old disks, and the balancer had been down for the drain that they lacked. An `undrain` was acknowledged, and the restore of the earlier backup drained the backend again. With no `undrain`, but an older backup restored first, the newest backup did not bring the drain back.
- **Cause:** The balancer's word ended the doubt and `own_since` stayed 1. So a request that altered nothing got no date. And once any epoch had been opened, `last_in_common` (`src/control/batch.cpp`) found nothing, so all of the store's dates were moved above the backup's.
- **Fix:** `last_in_common` looks at every epoch since the store's last known loss, so the newest backup brings its drain back. The footing keeps the counter at which a doubt ended, and a request that finds things as it asks is dated if they are from before it.
- **What failed:** That alone. In the model, a backup that changed nothing still lent the store its log, and the next backup then seemed to have seen the store's requests. So any backup from beyond the fork moves the store's dates.
- **Cost:** After a power cut, the first such request for each backend or setting makes a version.
- **Test:** `tests/finds/store/test_old_disks_undo_requests.py`, and `tests/unit/control_merge_test.cpp`.
