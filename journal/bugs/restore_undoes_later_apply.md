# An older backup overrules a later `apply`

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** All disks were lost, a list was applied, and then a backup was restored. The cap, zone, pool, backend, service and port that the list had left out came back.
- **Cause:** A list dated only what its store already held.
- **Fix:** A listed or new member's zone, cap and pool are always dated, and so is a service's list of ports. A whole list has one date for members and one for services (`ListRecord`). A join writes the rows that the list would have written, so what it left out is drained and held, and 0.6.0 reads that alike.
- **Test:** `tests/finds/store/test_restore_undoes_later_apply.py`.
- **Cost:** Three more dated fields in each member's record.
