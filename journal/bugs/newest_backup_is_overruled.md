# The newest backup restored nothing

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After an older backup, or a balancer that lagged, had opened an epoch, the newest backup was restored with exit 0, and 10 of 12 backends stayed lost.
- **Cause:** A later epoch won whole, though it had begun from an older set.
- **Fix:** The store's log says where it left the backup's epoch. What the backup changed after that point is applied again, unless the store has changed the same backend since. The answer counts those backends. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_newest_backup_is_overruled.py`.
- **Cost:** Such a backend may get another id, and a drain begins again.
