# A backup after a loss of disks erases the one before it

- **Found by:** A model tester, by letting a scheduled backup run in the middle of a recovery.
- **Promise:** K1 and K2.
- **How it showed:** A backend was added while the balancer was down, and a backup was taken. All three disks were lost, and the controllers took the balancer's set. `hover backup` to the same file then said "Saved", and the restore brought back neither that backend nor any of the log. Without the second backup both came back.
- **Cause:** `check_replaces_no_later_backup` compared only versions, and a recovery from a balancer opens a later epoch. So [that guard](second_backup_erases_the_first.md) held only if no balancer was in reach.
- **Fix:** The command also refuses if the file logs a change that the new backup does not, unless a full log has aged it out (`has_lost_changes`). Restoring the file brings its log back, and so ends the refusal.
- **Cost:** After a recovery from the balancers, a scheduled backup to the same file fails until that file is restored or moved.
- **What is left:** Against controllers before 0.5.0 only the versions are compared.
- **Test:** `tests/finds/store/test_backup_after_a_loss_erases_the_last.py`.
