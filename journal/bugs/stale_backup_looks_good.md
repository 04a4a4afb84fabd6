# A stale backup looked good

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** `hover backup` saved version 2 from a controller that had been cut off, while another had 7.
- **Cause:** A backup did not say that it was stale, so the first answer was final.
- **Fix:** It says so. The command then hears every controller, keeps the newest and prints NO QUORUM, as `hover log` now does.
- **Test:** `tests/finds/store/test_stale_backup_looks_good.py`.
- **Cost:** It waits up to 5 s for a paused controller.
