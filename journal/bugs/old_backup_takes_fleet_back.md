# An old backup took the fleet back

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** It was restored while a firewall hid the balancers. Its new epoch then beat their newer set, and 12 phones went silent.
- **Cause:** A restore always opened an epoch.
- **Fix:** While a listed balancer is silent, a restore keeps the backup's own version, and names who is silent. Only the next change opens an epoch. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_old_backup_takes_fleet_back.py`.
- **Cost:** Nothing.
