# An upgrade stops backups to the same file

- **Found by:** A model tester, in an earlier fix.
- **How it showed:** With a full log from 0.6.0, `hover backup` said that the controllers had lost changes.
- **Cause:** Refusals had moved to a log of their own, so the log no longer looked full.
- **Fix:** They count towards a full log in that check.
- **Test:** `tests/finds/upgrade/test_upgrade_stops_backups.py`.
