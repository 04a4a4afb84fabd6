# A gate that starts beside a default route through a container resets containers' calls

- **Found by:** A model tester, in the first form of the fix for [uplink_by_a_rule_loses_own_calls](uplink_by_a_rule_loses_own_calls.md). It was never released.
- **Promise:** C1, N27.
- **How it showed:** Another table had a default route by a container. A restart of the gate reset 10 of 10 open calls.
- **Cause:** The gate took the containers' bridge for an uplink.
- **Fix:** It treats that device as both.
- **Test:** `tests/finds/own_calls/test_restart_beside_a_containers_default_route.py`.
