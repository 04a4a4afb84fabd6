# A phone that speaks while its socket is being moved is reset

- **Found by:** A model tester, on d6fc534, by reading what the test of [moved_socket_hangs](moved_socket_hangs.md) leaves out.
- **Promise:** C1, C10.
- **How it showed:** A server moved 4 connections with `TCP_REPAIR`, and took 1 s for each. As CRIU does, it had a firewall rule drop the phone's packets meanwhile. Each phone spoke in that second, and all 4 were reset. Of 4 callers of the backend's own address, none was.
- **Cause:** The gate's filter comes before the firewall, and finds no socket. No gate then owns the packet, so `reset_orphan` (`src/gate/ownership.cpp`) resets the phone, as C4 asks for a connection that has gone. The gate cannot tell that the socket will return.
- **Test:** `tests/finds/clients/test_slow_move_resets_phone.py`.
- **Fix:** A connection that has given no sign of ending is not reset for five minutes after its socket goes. See [moved-sockets](../moved-sockets.md).
- **Status:** Open for one case, `test_a_socket_that_is_timing_out_may_be_moved`: the socket has had two retransmissions unanswered (one, with a `TCP_USER_TIMEOUT`) when it is moved, and the phone comes back during the move.
  A socket that gives up sends nothing either, so the gate has seen the same packets in both stories, and C4 says that such a phone is reset at once. Only a hook inside TCP could tell them apart, and that entry says why there is none.
