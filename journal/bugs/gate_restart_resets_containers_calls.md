# A gate's restart resets containers' calls

- **Found by:** A model tester.
- **Promise:** C1, N27.
- **How it showed:** On a host with a route through a container, a restart reset 10 of 10 open calls.
- **Cause:** The new process took any device with a route to a router for an uplink, and replaced the bridge's filter.
- **Fix:** A device of a guest's kind is an uplink only if a route to a service's address leads by it.
- **Test:** `tests/finds/own_calls/test_gate_restart_resets_containers_calls.py`.
