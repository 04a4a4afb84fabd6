# Pages of claims used up a relay's budget

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With a small SYN flood, over 500 of 4,000 connections waited over 10 s. It did not fail in every run.
- **Cause:** Polls for pages drew on the same small budget as those that keep a gate from seeming silent, and silence dropped the detour.
- **Fix:** As for [detours_starve_each_other](detours_starve_each_other.md).
- **Test:** `tests/finds/paths/test_claims_starve_a_detour.py`.
- **Cost:** The same.
