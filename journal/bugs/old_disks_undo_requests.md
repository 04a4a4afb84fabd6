# After a boot from old disks, a restore gets the order of requests wrong

- **Found by:** A model tester, on a215302.
- **Promise:** B11, D4, K2.
- **How it showed:** All three controllers booted from old disks, and the balancer had been down for the drain that they lacked. An `undrain` was acknowledged, and the restore of the earlier backup drained the backend again. With no `undrain`, but an older backup restored first, the newest backup did not bring the drain back.
- **Cause:** By the code, the balancer's word ends the doubt and `own_since` stays 1. So a request that alters nothing gets no date. And once any epoch has been opened, `last_in_common` (`src/control/batch.cpp`) finds nothing, so all of the store's dates are moved above the backup's.
- **Fix:** `last_in_common` looks at every epoch since the store's last known loss, so the newest backup brings its drain back. The `undrain` is open. A request that alters nothing would have to be dated once after every power cut too. That has not been tried.
- **Test:** `tests/finds/control/test_old_disks_undo_requests.py`.
