# An older copy brings back a block that was lifted

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** The controllers booted from old disks. `block remove` and a shorter `block add` succeeded. A balancer or a backup then brought back both blocks, for a day.
- **Cause:** A request only shrank the bundles that its store had, and left no record of its prefixes.
- **Fix:** A removal is a bundle that has ended at once, and bundles that have ended are kept. In a join, the latest bundle that names a prefix wins.
- **Test:** `tests/finds/store/test_restore_undoes_unblock.py`.
- **Cost:** Up to 1 MiB of ended bundles for each list. A removal that has been pushed out of those no longer overrules a block that its store never saw.
