# A flood of fragments on one service dropped the others'

- **Found by:** A reading of [the budgets](../many-services.md).
- **How it showed:** In a unit test, a fragment for another address was dropped.
- **Cause:** All services shared the budgets, and spoofed sources use up every group's.
- **Fix:** Each of 61 groups of addresses has 200 more a second.
- **Test:** `AFloodOfFragmentsOnOneLeavesTheOthersTheirs` in `tests/unit/balancer_services_test.cpp`.
- **Cost:** None. Services on one address still share, since a fragment has no port.
