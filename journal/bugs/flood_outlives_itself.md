# A starved balancer worked through a flood long after it

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 36 of 60 phones that first spoke 2 s after the flood waited over 10 s, the longest 25 s.
- **Cause:** Only best-effort referrals expired.
- **Fix:** Every referral expires after 1 s. See [Ranking evidence](../ranking-evidence.md).
- **Test:** `tests/finds/floods/test_flood_outlives_itself.py`.
- **Cost:** None.
