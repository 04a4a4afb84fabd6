# A default route through a container resets containers' calls

- **Found by:** A model tester, in the first form of the fix for [later_uplink_loses_own_calls](later_uplink_loses_own_calls.md). It was never released.
- **Promise:** C1, N27.
- **How it showed:** A default route by a container, in a table that no rule used, reset 10 of 10 open calls.
- **Cause:** The gate took the containers' bridge for an uplink.
- **Fix:** Only the main table's routes count. If one of those leads to a service through a container, its bridge is still taken for an uplink.
- **Test:** `tests/finds/own_calls/test_route_through_a_container_resets_calls.py`.
