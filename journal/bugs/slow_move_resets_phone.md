# A phone that speaks while its socket is being moved is reset

- **Found by:** A model tester, on d6fc534, by reading what the test of [moved_socket_hangs](moved_socket_hangs.md) leaves out.
- **Promise:** C1, C10.
- **How it showed:** A server moved 4 connections with `TCP_REPAIR`, and took 1 s for each. As CRIU does, it had a firewall rule drop the phone's packets meanwhile. Each phone spoke in that second, and all 4 were reset. Of 4 callers of the backend's own address, none was.
- **Cause:** The gate's filter comes before the firewall, and finds no socket. No gate then owns the packet, so `reset_orphan` (`src/gate/claims/ownership.cpp`) resets the phone, as C4 asks for a connection that has gone. The gate cannot tell that the socket will return.
- **Test:** `tests/finds/tcp/test_slow_move_resets_phone.py`.
- **Fix:** A connection that has given no sign of ending is not reset for five minutes after its socket goes. See [moved-sockets](../moved-sockets.md).
  A socket that was timing out had given such a sign, so [TCP's own word](../moved-sockets.md#tcps-own-word) lists it again.
  The tracepoint first went with the gate's process, which left the bug while that was down. It is now [pinned](../still-connected.md#the-tracepoint).
