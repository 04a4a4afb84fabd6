# A new connection followed a silent gate's entry

- **Found by:** A model tester, looking for the stray of [seed 9209](../record-checks.md).
- **How it showed:** 10 of 10 first messages on reused ports went to the last backend's host, while its gate's process was down. The gate bounced them, and no connection broke.
- **Cause:** A silent gate can answer no lookup, so its entries fitted by the sequence number alone. Linux starts a reused port 65,537 further on.
- **Fix:** A segment that answers the cookie of the table's choice is looked up instead, and the answer replaces the entry. Any other segment's ACK number must be within 16 MiB of the entry's.
- **What is left:** For one such connection in 128, other segments still stray until then, or at another balancer that has the old entry. So do first segments with a timestamp that is no stamp. [Both were mended later](near_cookie_follows_silent_gate.md).
- **Seed 9209:** This fits what is known of it, and is not proved to be it. Four more runs of that seed, before the fix, had no stray in about 56,000 calls.
- **Test:** `tests/finds/lookups/test_silent_gates_entry_strays.py`.
- **Cost:** One in 2^26 of the unstamped segments for a silent gate is dropped.
