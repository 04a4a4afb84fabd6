# A router that has rebooted never gets the service's routes again

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** The router of docs/deploy.md lost its power for 5 s. Afterwards it had none of its three next hops, no client could connect, and `hover doctor` passed on every balancer.
- **Cause:** The template `windhover_tracking_router` has `hold time 0`, so a balancer's BIRD sends no keepalive and never learns that its session is dead. It refuses the router's new session as a collision. BIRD would take that session only from a neighbour that had announced graceful restart, and the manual's router does not.
- **What helps:** Restarting BIRD on each balancer.
- **Test:** `tests/finds/networks/test_rebooted_router_gets_no_routes.py`.
- **Status:** Open.
