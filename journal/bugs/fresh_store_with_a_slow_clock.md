# A slow clock lets an old store undo a fresh one's changes

- **Found by:** A model tester, before format 2 was released.
- **How it showed:** Two controllers lost their disks and began afresh, one or both with a clock an hour behind. They acknowledged a new weight. The third returned, and the old weight with it.
- **Cause:** Neither store had heard of the other, so clocks ordered them, and of two clocks the earlier counted.
- **Fix:** Two controllers whose clocks differ take no change until they have read the third. And a running store [keeps its own requests ahead](../fleet-time.md#dating-anew-field-by-field) of any earlier store of the same controllers, whatever the dates say.
- **Test:** `tests/finds/store/test_fresh_store_with_a_slow_clock.py`, and `SlowClocks`.
- **Status:** Open if the fresh store is itself lost or loses power before the old data returns, or if that data is from other controllers or from 0.6.0. Then only clocks order the two. `SlowClocks.ARequestOutlastsTheLossOfItsOwnStoreToo` is marked.
