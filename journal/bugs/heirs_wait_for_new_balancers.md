# Heirs told no idle client while every balancer was of 0.6.0

- **Found by:** A model tester, in [the clearing of lines](heirs_reset_a_later_connection.md). No release had this bug.
- **How it showed:** With new gates and old balancers, none of a removed backend's 19 idle clients was reset in 25 s.
- **Cause:** We relied on the manual's order of upgrades, and an old balancer answers no such question.
- **Fix:** A poll says whether its sender clears lines. An heir that only old balancers poll resets as 0.6.0 does.
- **Cost:** Such a fleet keeps 0.6.0's odds of resetting a later connection.
- **Test:** `tests/finds/upgrade/test_heirs_wait_for_new_balancers.py`.
