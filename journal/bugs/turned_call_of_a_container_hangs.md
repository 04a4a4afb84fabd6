# A container's call hangs if a NAT rule turns it to an address that its host has

- **Found by:** A model tester, on 0.6.1. 0.6.0 has it too.
- **Promise:** B6, and [calls from a backend](../../docs/services.md#calls-from-a-backend).
- **How it showed:** A rule in `prerouting` turned a container's calls to the service, as kube-proxy's does for a pod. After a split had named its host's pool with 0%, 5 of 5 open calls and 5 of 5 new ones hung. They hung too once the host's own server had the port. In a mixed load, a few of the container's direct calls were reset as well, and none without the turned ones.
- **Cause:** Read from the code. `route_guest_call()` runs before the rule, sees no service's address and gives no mark, so the host takes the call. Its answers leave by the gate's device with the rule undone, and `hover_gate_out` drops what has no service's address as its source. A half-open socket that such a call leaves can then take the segments of a direct call from the same port.
- **Test:** `tests/finds/own_calls/test_turned_call_of_a_container_hangs.py`.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open. No fix has been tried.
