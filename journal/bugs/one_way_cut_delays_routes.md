# After a one-way cut, a balancer's routes wait for TCP's backoff

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Nothing reached a balancer for 17 s, while its own packets arrived. Its routes returned 11 s after the path did, where docs/deploy.md gives 0.1 to 0.3 s. After a cut of both ways they returned within 0.5 s.
- **Cause:** The balancer hears no node, and withdraws. The router takes BIRD's withdrawal, but its acknowledgement is lost. The template `windhover_tracking_router` keeps the session, so the next announcement waits for TCP's next retransmission.
- **Fix:** The balancer already looks at its host's BGP sockets. While one is repeating a segment, it sends the router a bare segment of that connection four times a second. That is out of the router's window, so TCP answers with an ACK of all that it has, and the first to arrive ends the backoff.
- **Rejected, without a trial:** A short hold time, or aborting the socket. Either gives up the session, which is what makes this template the faster one after a cut of both ways.
- **Test:** `tests/finds/withdrawal/test_one_way_cut_delays_routes.py`.
- **Why it often passed:** If a keepalive goes unacknowledged first, TCP holds the withdrawal back, and the router never hears it. The newer tests send none.
- **Cost:** That ACK echoes an old timestamp, so the session's timeout was 4.4 s just after a cut of 18 s. One run with keepalives, on a busy machine, was 4.7 s late. We did not trace it, and it may have been that timeout.
- **What is left:** A router drops that segment if the session has a password, which only BIRD knows. The routes then wait as before, and that test is marked. The segment has a TTL of 255, for routers that check that. We could not bring such a session up on the test's hosts, so that is untested.
- **A suspicion that did not hold:** `test_routes_return_within_a_second_of_the_path` once had a wait of 6.7 s after its cuts of 0.45 s, on an overloaded machine. A balancer withdraws only after about 1.1 s, so such a cut leaves this probe nothing to do. 60 of them on busy cores gave waits of 0.9 to 1.7 s. Cuts of up to 3.3 s had their routes back within 0.4 s, and those of 3 s gave waits of 6.6 and 6.9 s, which is TCP's fifth retransmission. So we infer that the kernel's network lock held up the mending for over 2 s. The test now prints how long each cut lasted.
- **So that test now runs beside the linters only,** as the mark `needs_network_lock` asks. Its cuts and limits are unchanged.
