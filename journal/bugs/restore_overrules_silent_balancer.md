# A restore overrules a silent balancer

- **Found by:** A model tester, on a215302.
- **Promise:** B11, K2.
- **How it showed:** All disks were lost while the balancer with the newest set was down. The set came back from a lagging balancer or an older backup, and then a backup was restored. The command said that the silent balancer's set would still be taken, but it had opened an epoch, so an acknowledged add and a drain were lost. That happened only in a fleet where a setting had once been changed.
- **Cause:** By the code, `switched_at` (`src/control/batch.cpp`) gives an adopted set's stamps the date of its last change of any setting, and the backup's none. The merge counts that date as an alteration, and an alteration opens an epoch.
- **Fix:** A date for stamps that has no note is no alteration.
- **Test:** `tests/finds/store/test_restore_overrules_silent_balancer.py`.
