# An old spliced connection hangs when its server moves it

- **Found by:** Reading, as what the fix of [moved_socket_hangs](moved_socket_hangs.md) left.
- **How it showed:** On a backend with a firewall, a connection was moved with `TCP_REPAIR` after 80,000 others had come and gone, and hung. After 800 it went on.
- **Cause:** The socket's splice goes with the socket, and the flow's copy had been pushed out of its table of 65,536.
- **Fix:** The list of living connections holds each one's splice until it ends. See [moved-sockets](../moved-sockets.md).
- **A twin:** The same table lost the splice of a socket that its server had closed, so the phone's FIN was not acknowledged. That splice is now rebuilt from the FIN (`GateMoves.AFinIsAcknowledgedThoughLaterConnectionsHavePushedOutItsSplice`).
- **Test:** `tests/finds/tcp/test_late_move_loses_splice.py`.
