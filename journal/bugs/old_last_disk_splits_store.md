# A last disk on 0.4.0 splits the store in mid-upgrade

- **Found by:** A model tester, on 27769f6.
- **Promise:** B11, P7, K6.
- **How it showed:** Two of three controllers had been upgraded. All three crashed, and the upgraded ones lost their disks. The fleet recovered, and then lost a third of the adds that it acknowledged, with no further fault. The members of etcd held chains of different lengths. 0.3.0 on the last disk did the same. Nothing was lost if that controller had not crashed, or had been upgraded.
- **Cause:** Probably [0.4.0's own bug](last_disk_splits_store.md), since that release does the recovery. The upgraded controllers join its cluster, and each writes through its own member, so the split shows at once. Three old controllers lost nothing in 15 such runs, which paused none of them.
- **Fix:** Open. Upgrading the controller that has the last disk before it is started should avoid it.
- **Test:** `tests/finds/control/test_old_last_disk_splits_store.py`.
