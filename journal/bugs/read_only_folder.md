# A gate would not start on a read-only disk

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** It ended with "cannot remove", and 12 of 30 unstamped phones hung when a balancer stopped.
- **Cause:** Removing 0.3.0's files, or making the folder, could throw.
- **Fix:** Only a folder that another process holds stops a start. See [gate-outlives-its-host.md](../gate-outlives-its-host.md).
- **Test:** `tests/finds/host/test_read_only_folder.py`.
- **Cost:** None.
