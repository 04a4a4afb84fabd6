# A balancer's host keeps the route to an address that the fleet has given up

- **Found by:** Reading. 0.6.0 has it too.
- **How it showed:** After a service's address had changed, the balancer's host still routed the old one into the balancer.
- **Cause:** A balancer adds routes, and removes none.
- **Test:** `tests/finds/host/test_balancer_keeps_a_former_route.py`.
- **Status:** Open. We removed the route by hand while the router still sent the address to that host. Its packets then went round between the two: the host forwarded 3,106 for 100, where it had forwarded 106. So anyone could load the link thirtyfold, and a balancer cannot know what its routers send it. Remove the route with `ip route del` once they no longer do.
