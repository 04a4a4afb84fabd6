# A gate made its host's balancer withdraw

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** The router lost that balancer.
- **Cause:** The gate makes the service's address local, so no route led into `hover-in`.
- **Fix:** A [filter of the gate's](../following-routes.md) hands the balancer its packets.
  The balancer's threads then reached the gate by the loopback, and so by its process, and some phones hung while that was down. The gate's program now runs on the loopback too.
- **Test:** `tests/finds/withdrawal/test_gate_withdraws_its_hosts_balancer.py`.
