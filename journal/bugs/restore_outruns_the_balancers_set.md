# A restore takes running balancers back to the backup

- **Found by:** A model tester.
- **Promise:** P5, K2, B11, N32.
- **How it showed:** The controllers lost their disks, and a backup was restored at once. The balancers were up, and held 900,000 blocks and two backends that the backup lacked. The restore succeeded after 6 s, and named no silent balancer. The balancers then lifted every block for 22 s. The two backends were out of the set for 0.3 s, until their gates offered them, and no client was reset. With no gates running, they were out for 33 s. 0.6.0 made the restore wait, and lifted nothing.
- **Cause:** `RecordKeeper::plan` lets a restore through once the store has been behind the fleet for 5 s. That is meant for a copy whose key is retired, but it also applies to one that is still arriving. The restore opens a later epoch, so every node follows it.
- **Test:** `tests/finds/control/test_restore_outruns_the_balancers_set.py`.
- **Status:** Open. No fix has been tried.
