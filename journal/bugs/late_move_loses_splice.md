# An old spliced connection hangs when its server moves it

- **Found by:** Reading, as what the fix of [moved_socket_hangs](moved_socket_hangs.md) left.
- **How it showed:** On a backend with a firewall, a connection was moved with `TCP_REPAIR` after 80,000 others had come and gone, and hung. After 800 it went on.
- **Cause:** The socket's splice goes with the socket, and the flow's copy had been pushed out of its table of 65,536.
- **Status:** Open, and no fix was built. Putting the copy back at each packet would save connections that speak, but on a backend with more live connections than the table holds it would push out the splices of handshakes that are under way, which every phone needs. The sound fix is a `sock_ops` program that writes the copy when a socket in repair mode closes. That needs a hook in the server's cgroup, which the gate does not have.
- **Test:** `tests/finds/clients/test_late_move_loses_splice.py`.
