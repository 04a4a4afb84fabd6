# A router that has rebooted never gets the service's routes again

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** The router of docs/deploy.md lost its power for 5 s. Afterwards it had none of its three next hops, no client could connect, and `hover doctor` passed on every balancer.
- **Cause:** The template `windhover_tracking_router` had `hold time 0`, so a balancer's BIRD sent no keepalive and never learnt that its session was dead. It refused the router's new session as a collision. BIRD would take that session only from a neighbour that had announced graceful restart, and the manual's router does not.
- **Fix:** The template sends a keepalive every 3 s, which the rebooted router answers with a RST. Its hold time is the longest that BGP has, so the router's own decides.
- **Considered:** Graceful restart at the router alone would need every router changed, and does nothing for one that only listens.
- **Cost:** A cut that outlasts the router's hold time (240 s in BIRD) now ends the session, which then takes a second or two to return. After a long outage the keepalive waits for TCP's backoff, for up to 120 s.
- **Test:** `tests/finds/withdrawal/test_rebooted_router_gets_no_routes.py`.
- **Status:** Fixed.
