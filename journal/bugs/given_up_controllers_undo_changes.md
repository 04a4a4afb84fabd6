# In format 1, controllers that were given up undo changes when they return

- **Found by:** A model tester. 0.6.0 has it too.
- **How it showed:** Three controllers shrank to one with `--bootstrap`, which took changes. The fleet grew back with the other two's old disks, and those changes were gone.
- **Cause:** The two resumed their old cluster, which was a quorum of the list. The third joined it, and dropped its own later chain.
- **Fix:** A member that joins an earlier cluster than its own keeps its chain in the file `unmerged`, and restores it like a backup. Staying out would have left the other two without those changes for good. The same shrink also took 101 s, since a lone member is given long to recover by itself. With leavers it no longer is.
- **Left:** The two answer without those changes until the third has joined them, and [format 1's merge](../merging-histories.md#what-is-left) orders any conflict.
- **Test:** `tests/finds/upgrade/test_given_up_controllers_undo_changes.py`.
