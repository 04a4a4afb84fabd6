# Waiting drains blocked a backup

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With 60 `drain --wait` running and no quorum, `hover backup` and `hover status` got no answer.
- **Cause:** Each poll held one of the host's four places for half a second, waiting for a quorum that was long gone.
- **Fix:** After 2 s without one, reads are answered at once, as stale. The command gives the other controllers that much longer.
- **Test:** `tests/finds/drain/test_waiting_drains_block_backup.py`.
- **Cost:** Nothing.
