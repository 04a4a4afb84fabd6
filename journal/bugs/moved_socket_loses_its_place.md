# A moved socket loses its place under a cap

- **Found by:** Reading, after [the fix that frees places at once](../still-connected.md#freeing-a-place). The simulation showed it too.
- **Promise:** N12.
- **How it showed:** A gate with a cap of 1 restarted while its one socket was away, being moved with `TCP_REPAIR`. It let in another phone, and then held two.
- **Cause:** A census counted only the kernel's sockets.
- **Fix:** It also counts each listed connection that has no socket, until a drain's deadline.
- **Cost:** Each census reads the list of living connections once more, on its own thread. A copy of that loop took 1.5 to 2 s of CPU for two million connections, on a busy machine.
- **Test:** `tests/finds/placement/test_moved_socket_loses_its_place.py`.

The simulation also showed a silent new socket being opened twice, if it was moved while its handshake was still cached. Such
an ACK is now dropped.

## The simulation's other finds

`hover-sim --services --moves` failed 7 of its first 3,000 seeds. None was shown on real programs. All seven pass now, and so do the first 100. `tests/unit/gate_restored_test.cpp` shows the second and third.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 149, 1137, 1271 | After its deadline, a gate whose only socket was away asked for no more words. A backend that had left the set then stopped counting, and missed the socket's return | Such a socket still counts as one to close |
| 528, 841 | A new client's SYN was answered while the socket of its address and port was away. The restored socket then held them for good | A restored socket can be [contested](../two-phones.md), like a new one |
| 1150 | A silent socket was moved after a flood had pushed its handshake out of the cache, and its client's next ACK opened a second | While a socket is away, only a cached handshake opens another |
| 478 | The checker did not know that a paced drain's word also serves at the deadline | It does |
