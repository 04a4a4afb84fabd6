# Fast downloads without stamps stalled while their gate's process was down

- **Found by:** A model tester, before 0.6.0 was released.
- **How it showed:** Such a download ran at a sixth of 0.5.0's speed or less, and stopped for over a second at a time.
- **Cause:** [An ACK that leaps needs a lookup](../loose-entries.md), and a flow had only 32 of those a second. Behind that, an ACK whose entry had caught up while it was queued began a lookup that waited 0.6 s for the silent gate, and held the next leaps too.
- **Fix:** The flows that are tracked to silent gates share 5,000 more lookups a second on each balancer. A queued packet follows a silent gate's entry as a fresh one would.
- **Test:** `AnEntryFollowsLeapAfterLeap...` and `ALeapThatWasQueued...` in `tests/unit/balancer_evidence_test.cpp`.
- **Cost:** A download took about one lookup for each 0.7 MB, so by calculation a balancer carries about 3 GB/s of them before they stall again.

One client fetched blocks of 30 MB for 5 s, on a shared machine. Each cell has the MB/s and the longest gap.

| | No delay | 10 ms round trip, 0.02% loss |
| --- | --- | --- |
| 0.5.0, two runs | 173 to 182, 0.04 s | 124 to 128, 0.06 s |
| Before the fix | 22, 1.51 s | 21, 1.77 s |
| With more lookups | 126, 0.27 s | 101, 0.72 s |
| And with queued packets following the entry, three runs | 119 to 161, 0.07 s | 94 to 111, 0.15 s |
