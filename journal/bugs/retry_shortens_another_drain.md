# A retry cut another request's drain short

- **Found by:** A model tester, by reading `src/control/changes/confirmations.cpp`.
- **How it showed:** A script's drain with the usual 600 s reached no controller for 12 s. An operator then drained the same backend with 12 s, and the script's retry got through. All 20 phones were reset within 0.8 s. In either order of the two requests they had 12 s.
- **Cause:** `timed_by` names every backend of a `drain` or `remove`, even one whose drain another request began with another deadline. `GateWatch::backdate` then moves that drain's start back by the retry's `waited_ms`, and the next poll tells the gate. The commands retry for 5 s, so by them a drain loses that much at most.
- **Fix:** A request backdates only a drain that it began: it altered something, the drain has its counter, and the deadline is the one that it asked for. The last matters when two requests share a commit.
- **Test:** `tests/finds/drain/test_retry_shortens_another_drain.py`.
