# A moved socket loses its place under a cap

- **Found by:** Reading, after [the fix that frees places at once](../still-connected.md#freeing-a-place). The simulation showed it too.
- **Promise:** N12.
- **How it showed:** A gate with a cap of 1 restarted while its one socket was away, being moved with `TCP_REPAIR`. It let in another phone, and then held two.
- **Cause:** A census counted only the kernel's sockets.
- **Fix:** It also counts each listed connection that has no socket, until a drain's deadline.
- **Cost:** Each census reads the list of living connections once more, on its own thread. That was not timed.
- **Test:** `tests/finds/resets/test_moved_socket_loses_its_place.py`.

The simulation also showed a silent new socket being opened twice, if it was moved while its handshake was still cached. Such
an ACK is now dropped.

## What is left

`hover-sim --services --moves` fails 2 of its first 150 seeds, and neither has been shown on real programs.

- In seed 9, a new client has the address and port of a socket that is moved just then. It connects, and none of its segments is delivered.
- In seed 149, a socket is moved long after its drain's deadline, which it should not have outlived. Counting again while a socket is away did not end that.
