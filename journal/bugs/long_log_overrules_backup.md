# Old disks overrule the newest backup if its log does not reach back to them

- **Found by:** A model tester, on bd467ff.
- **Promise:** B11, K2.
- **How it showed:** The controllers and the balancer booted from old disks, and the newest backup was restored before any request. The restore exited 0 and named the backup's set as the newest, but its drain, its removal and its weight were all left out. That took 10,000 requests between the disks and the backup, or one recovery from the balancer. With 9,000 requests nothing was lost.
- **Cause:** `last_in_common` (`src/control/batch.cpp`) finds the fork in the two logs, and the backup's keeps only the last 10,000 entries. With none in common, every date of the old disks counts as a later request and is moved above the backup's.
- **Fix:** With no request in common, the sets are asked. A backup that has the store's founding, or lacks nothing from before its last doubt, is taken to have seen all that, and only the requests since are moved (`shared_before_doubt`).
- **Test:** `tests/finds/store/test_long_log_overrules_backup.py`.
