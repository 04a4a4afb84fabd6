# A container's long IPv6 messages hang behind a narrow uplink

- **Found by:** A model tester, in [the fix for a host's own calls](../own-calls.md).
- **Promise:** C9, and [calls from a backend](../../docs/services.md#calls-from-a-backend).
- **How it showed:** A draining host's way out took 1,300 bytes, and its container's link 1,500. The container connected to the service, but no message of 20 kB arrived.
- **Cause:** The host answers with "too big", and Linux sends that from the called address, since the host has it. Once the host's own server has answered the container, their bridge has the guard `hover_gate_net`. That drops any such error from a service's address (`may_leave`).
- **Fix:** The guard lets that error pass on a device that may lead to containers.
- **Test:** `tests/finds/own_calls/test_guard_drops_a_containers_too_big.py`.
