# Three balancers overran their one relay

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Each took about 20 of 40 gates for silent, and 25 of 160 connections hung.
- **Cause:** A relay had the budget for one peer's polls, and silence dropped the detour.
- **Fix:** A relay with no trouble of its own carries 10,000 polls a second, and detours outlast silence. See [When to withdraw](../when-to-withdraw.md).
- **Test:** `tests/finds/paths/test_detours_starve_each_other.py`.
- **Cost:** That much more work for a relay.
