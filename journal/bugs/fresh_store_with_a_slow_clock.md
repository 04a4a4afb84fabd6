# A slow clock lets an old store undo a fresh one's changes

- **Found by:** A model tester, before format 2 was released.
- **How it showed:** Two controllers lost their disks and began afresh, one with its clock an hour behind. They acknowledged a new weight. The third returned, and the old weight with it.
- **Cause:** Neither store had heard of the other, so clocks ordered them, and of two clocks the earlier counted.
- **Fix:** Two controllers whose clocks differ take no change until they have read the third. See [the fleet's time](../fleet-time.md).
- **Test:** `tests/finds/control/test_fresh_store_with_a_slow_clock.py`.
- **Status:** Open if most clocks move together, as when both are an hour behind. Dating the fresh store's changes anew at the join was built, and [broke a stronger promise](../fleet-time.md#dating-anew-which-failed). Restore the newest backup before making changes.
