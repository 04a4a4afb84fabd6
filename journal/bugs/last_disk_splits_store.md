# Recovering from the last disk split etcd

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After a crash and two lost disks, about 70% of later acknowledged adds were gone.
- **Cause:** `--force-new-cluster` drops log entries past the stored commit index, whose effect the database keeps. Newcomers replayed the log without them. A rejoin also set good data aside before it had any.
- **Fix:** The chain is read from the disk, with the log's tail, and founds a new cluster. A member saves its chain before it clears its folder. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_last_disk_splits_store.py`.
- **Cost:** Changes wait for a second disk.
