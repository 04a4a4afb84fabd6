# An old entry kept a stamped phone from its gate

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With only its gate's process down, the phone had no answer for as long as that lasted.
- **Cause:** The entry outranked the stamp, and after the bounce the stamp was ignored.
- **Fix:** The stamp comes first. See [Ranking evidence](../ranking-evidence.md). An earlier fix tried it after the bounce, which passed this test but still sent each packet astray first.
- **Test:** `tests/finds/lookups/test_stale_entry_stalls.py`.
- **Cost:** None.
