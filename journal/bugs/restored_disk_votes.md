# A restored disk voted at once

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With etcd's data restored or its volume rolled back, and no reboot, 20 of 20 acknowledged adds were lost.
- **Cause:** The seal covered two files beside the data, and went back with the volume.
- **Fix:** A mark, kept in `/run` too, holds the member's id, its log's index, the birth of its log's folder and the time of the last seal. The mount's id would not do: systemd makes a new mount at each start. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_restored_disk_votes.py`.
- **Cost:** Two more small writes, five times a second.
