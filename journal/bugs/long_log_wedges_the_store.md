# A long log wedges the store

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Accepted changes with long descriptions took the store past 64 MiB. One reboot then stopped all changes, and `hover restore` refused the backup.
- **Cause:** The log was bounded by count, and a recovery moves the whole store in one request to etcd.
- **Fix:** An entry keeps 800 bytes of its description, and stored ones are cut as they are read. Nothing new is added to records of 44 MiB, though drains, removals and joins always pass. Tombstones take 24 MiB at most. etcd takes 95 MiB, and a restore 128 MiB, which is the most that `hover backup` could ever fetch. Sending only a digest through etcd was not tried: it could commit bytes that no majority holds.
- **Test:** `tests/finds/store/test_long_log_wedges_the_store.py`.
- **Cost:** The log shows only the start of a long description.
- **Checked once by script:** A store that 0.6.0 had grown to a backup of over 64 MiB opened after a power cut, and that backup was restored into empty controllers. Both had the same backends, services, settings and block.
