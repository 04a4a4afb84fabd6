# A recovery that is run again writes an empty backup over the good one

- **Found by:** A model tester, by interrupting each procedure of the manual and running it again.
- **Promise:** K1 and K2.
- **How it showed:** The recovery for a controller that cannot be replaced was interrupted before its `hover restore`, and run again. `hover backup FILE` answered "Saved 968 bytes" and the restore succeeded, with none of the three backends. No balancer was in reach. One that is brings back the set, but not the log.
- **Cause:** `hover backup` replaces its file with whatever the store holds, and a store that `--bootstrap` has just founded holds nothing. A scheduled backup at that moment would do the same.
- **Fix:** The command refuses to replace a backup of the same fleet that has a later version.
- **Cost:** A fleet that is founded afresh on purpose, with its old keys, must move its old backup away.
- **Test:** `tests/finds/store/test_second_backup_erases_the_first.py`.
