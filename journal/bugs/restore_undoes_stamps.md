# An old backup switches stamps back

- **Found by:** A model tester, on e2170fb.
- **Promise:** B11, K2, and "the fleet never goes back".
- **How it showed:** Stamps were switched on, a backup was taken, and they were switched off. The backup was restored twice, or once after the set had returned from the balancer. Stamps were on again, and the command said that the newest set was the store's. After one restore with no loss they stayed off.
- **Cause:** `Batch::changes_to_recover` (`src/control/batch.cpp`) takes the backup's log after `inherited` for changes that the store never had. `inherited` counts only entries of the set, and a switch of stamps alters none. The later switch came before the fork, so it is not counted either.
- **Fix:** The log records the version at which each epoch was left, and a request that is in both logs is not made again. The [merge by dates](../merging-histories.md) has since replaced this.
- **Test:** `tests/finds/store/test_restore_undoes_stamps.py`.
- **Cost:** One hidden log entry for each epoch.
