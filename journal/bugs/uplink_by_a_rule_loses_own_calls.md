# A virtual uplink that a rule routes by passes for a container's device

- **Found by:** A model tester, in the fix for [route_through_a_container_resets_calls](route_through_a_container_resets_calls.md). It was never released.
- **Promise:** C1, N27.
- **How it showed:** A split hung 10 of 10 open calls of a host whose second link was a veth, with its default route in a rule's table.
- **Cause:** Only the main table's routes made such a device an uplink.
- **Fix:** If such a device has a default route in any table when the gate starts, its program takes replies as well as containers' calls. Taking it for an uplink alone [reset containers' calls](restart_beside_a_containers_default_route.md). Taking replies from every device would let any container forge one.
- **Test:** `tests/finds/own_calls/test_uplink_by_a_rule_loses_own_calls.py`.
