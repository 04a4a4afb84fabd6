# A readiness check asks another backend's server

- **Found by:** A model tester, in the first form of [the fix for a host's own calls](../own-calls.md). 0.6.0 did not have it.
- **Promise:** N9.
- **How it showed:** A standby pool had 0% of its service, and its `--ready-check` named the service's address. It turned unhealthy when the live pool's server died.
- **Cause:** The check went to the fleet, like any call of the host's.
- **Fix:** The check and the drain hook call a local address from that same address, which keeps them on the host.
- **Test:** `tests/finds/health/test_ready_check_asks_another_backend.py`.
