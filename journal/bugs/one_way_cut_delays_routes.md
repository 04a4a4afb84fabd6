# After a one-way cut, a balancer's routes wait for TCP's backoff

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Nothing reached a balancer for 17 s, while its own packets arrived. Its routes returned 11 s after the path did, where docs/deploy.md gives 0.1 to 0.3 s. After a cut of both ways they returned within 0.5 s.
- **Cause:** The balancer hears no node, and withdraws. The router takes BIRD's withdrawal, but its acknowledgement is lost. The template `windhover_tracking_router` keeps the session, so the next announcement waits for TCP's next retransmission.
- **Test:** `tests/finds/networks/test_one_way_cut_delays_routes.py`.
- **Status:** Open.
