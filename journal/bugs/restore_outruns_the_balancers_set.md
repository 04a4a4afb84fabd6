# A restore gives up on a set that is still arriving

- **Found by:** A model tester, in an earlier fix.
- **How it showed:** After a loss of disks, a restore went ahead while 900,000 blocks were still being fetched. Balancers went back to the backup, and lifted the blocks for 22 s.
- **Cause:** The 5 s for which a restore waits for a copy, in case its key is retired, ran on while that copy came in.
- **Fix:** They count from the last time that a source was answering with a well signed copy.
- **Test:** `tests/finds/store/test_restore_outruns_the_balancers_set.py`.
