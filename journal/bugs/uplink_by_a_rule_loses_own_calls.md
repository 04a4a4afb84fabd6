# A virtual uplink that a rule routes by passes for a container's device

- **Found by:** A model tester, in the fix for [route_through_a_container_resets_calls](route_through_a_container_resets_calls.md). It was never released.
- **Promise:** C1, N27.
- **How it showed:** A split hung 10 of 10 open calls of a host whose second link was a veth, with its default route in a rule's table.
- **Cause:** Only the main table's routes made such a device an uplink.
- **Fix:** So does a default route in any table, if it is there when the gate starts.
- **What is left:** That is a guess. A gate that starts while some table's default route leads through a container takes its device for an uplink, and so resets the far calls of containers behind it. One program for both kinds would need no guess, but would take forged replies from containers.
- **Test:** `tests/finds/gate/test_uplink_by_a_rule_loses_own_calls.py`.
