# A fleet of two times a block by a clock that is behind

- **Found by:** A model tester, before 0.6.1 was released.
- **How it showed:** Two controllers had made no change for a day, and one clock was an hour behind. A block of ten minutes ended as soon as that clock was set.
- **Cause:** Of two clocks the one nearer to the last change counts, and in a quiet fleet that is the slower.
- **Fix:** While the earlier of two clocks counts and they differ by over 2 s, a block gets 503, and `hover status` says why. See [the fleet's time](../fleet-time.md#a-fleet-of-two).
- **Test:** `tests/finds/floods/test_a_pair_times_a_block_by_a_slow_clock.py`.
- **Cost:** The same refusal if the earlier clock is right and the other is ahead, since the two cases look alike. Other changes go on.
