# One balancer's restart withdrew all the others

- **Found by:** A model tester, on the new [rules for withdrawing](../when-to-withdraw.md).
- **How it showed:** With the same firewall fault on every balancer, restarting one left the router with only that one for 0.8 s. Adding a port did much the same.
- **Cause:** A balancer that had yet to try its host, or the port, passed for sound. And one blocked port counted as a fault of everything.
- **Fix:** A new process reports a fault for 2.5 s, nobody yields for 6 s after the ports change, and a fault of some ports takes out half of the balancers at most.
- **Test:** `tests/finds/withdrawal/test_restart_withdraws_the_rest.py`.
- **Cost:** A faulty balancer stays that much longer after such a change.
