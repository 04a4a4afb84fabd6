# A power cut forgets which changes to keep

- **Found by:** A model tester, on 1ff155f.
- **Promise:** B11, P1, K2.
- **How it showed:** All disks were lost, the fleet was founded again with its balancer down, and five adds were acknowledged. The controllers then rebooted on their disks. When the balancer returned or the backup was restored, all five were gone. Without the reboot they were kept.
- **Cause:** The founding after the reboot sets `StoreLoss::possible`, and `Batch::changes_to_keep` (`src/control/batch.cpp`) keeps nothing from a store with any loss, although `blind_since` is still set. `Batch::restore` then drops that too.
- **Fix:** If any entry proves that the newer set is not the store's own future, all that was changed since the blind epoch began is kept. Going by `blind_since` alone would put a lagging disk's old values over newer ones.
- **Test:** `tests/finds/store/test_power_cut_forgets_kept_changes.py`.
- **Cost:** A newer set with the same backends under the same ids, each changed at a higher counter, gives no such proof, and wins.
