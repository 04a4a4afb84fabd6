# A restart made a balancer without BFD pass for one with traffic

- **Found by:** A model tester, on d41aba9.
- **How it showed:** Two balancers' BFD was blocked at the router, and they read "no router sends to it". After a restart they read as ready. The third then yielded to them for an unused port, the router had no balancer, and all 30 phones hung.
- **Cause:** `RouterWatch` takes a BGP session alone for traffic until this process has had a BFD session. The template `windhover_tracking_router` has no hold time, so its session also outlasts any cut.
- **Fix:** None yet.
- **Test:** `tests/finds/balancer/test_restart_hides_a_dead_bfd.py`.
