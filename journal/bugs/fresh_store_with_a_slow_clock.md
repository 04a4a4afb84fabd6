# A slow clock lets an old store undo a fresh one's changes

- **Found by:** A model tester, before format 2 was released.
- **How it showed:** Two controllers lost their disks and began afresh, one with its clock an hour behind. They acknowledged a new weight. The third returned, and the old weight with it.
- **Cause:** Neither store had heard of the other, so clocks order them. Two controllers cannot tell whether one clock is behind or the other ahead. They take the earlier, unless it is from before 2026.
- **Why not the later:** A date in the future stays for good, and then beats every later fresh store whose clocks are right.
- **Considered and not built:** Dating the fresh store's changes anew at the join. That is what made format 1's merge depend on its order.
- **Meanwhile:** Restore the newest backup before making changes. The test shows that to be enough with all three clocks years out.
- **Test:** `tests/finds/control/test_fresh_store_with_a_slow_clock.py`.
- **Status:** Open.
