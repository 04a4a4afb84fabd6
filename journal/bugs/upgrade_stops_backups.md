# After the upgrade from 0.6.0, a backup is refused for changes that were not lost

- **Found by:** A model tester.
- **Promise:** K1, N15.
- **How it showed:** A 0.6.0 fleet had a full log, with 500 refusals in it. After the upgrade, `hover backup` would not replace the last backup, and said that it "logs changes that the controllers have lost".
- **Cause:** `Archive::apply` now keeps refusals apart, so the log has fewer than 10,000 entries. `has_lost_changes` allows for entries that have aged out only if the log is full.
- **Test:** `tests/finds/operator/test_upgrade_stops_backups.py`.
- **Status:** Open. No fix has been tried. Save to another file.
