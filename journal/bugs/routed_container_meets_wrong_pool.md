# A routed container's call reaches the wrong pool

- **Found by:** A model tester, after [the fix for a host's own calls](../own-calls.md#what-is-left). 0.6.0 has it too.
- **Promise:** N25.
- **How it showed:** A container on a routed veth pair called another pool's port at an address that its host shares. The host's own server answered. Behind a bridge such calls are dropped.
- **Cause:** `Wiring::carry_own_calls` puts the filter that drops them only on bridges, and on devices that lead to routers.
- **Test:** `tests/finds/own_calls/test_routed_container_meets_wrong_pool.py`.
- **Fix:** Every bridge, veth, netkit and TAP device that leads to no router gets [the containers' filter](../own-calls.md#containers).
