# A new pool, zone or cap counted as no change

- **Found by:** A model tester.
- **How it showed:** Five backends changed. The answer had `count: 0`, and the dry run said "1 would change".
- **Cause:** `count` compared only states and weights, and the dry run counted lines of text.
- **Fix:** A backend whose terms differ is in `changed`. A newcomer's terms are shown too.
- **Tests:** `tests/finds/cli/test_moves_count_as_no_change.py`, and the seeded `NoUnforcedChangeLeavesAPortUnservedAndEachIsReportedAsItWas` in `tests/unit/control_services_test.cpp`.
