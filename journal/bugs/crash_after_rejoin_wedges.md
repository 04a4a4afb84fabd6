# A crash after a rejoin stopped changes for good

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** One controller rejoined, all three crashed, and no change was taken again.
- **Cause:** No member had written down that the promotion was committed, so each took the newcomer for a learner.
- **Fix:** Members that should make a quorum and do not, for any reason, found a new cluster after 6 s. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_crash_after_rejoin_wedges.py`.
- **Cost:** Such a crash stops changes for 6 s longer than another.
