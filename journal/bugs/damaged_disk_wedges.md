# A damaged disk stopped changes for good

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After a power cut that cut one database short, two good disks took no change.
- **Cause:** The longest log was always chosen to start, even if it could not.
- **Fix:** Nobody starts on a doubtful disk. A damaged one offers what can be read from it. An etcd that keeps exiting, as on a full disk, no longer voids a good seal. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_damaged_disk_wedges.py`.
- **Cost:** Nothing.
