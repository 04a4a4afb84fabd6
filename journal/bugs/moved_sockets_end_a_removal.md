# A removal ends while the server's sockets are being moved

- **Found by:** A model tester, on 0.6.0.
- **Promise:** B8, N19, D6.
- **How it showed:** A leaving backend's only socket was away for 2 s. The backend left the set with ten minutes to go, and the restored connection was lost.
- **Cause:** A drain asked only whether the census listed a socket.
- **Fix:** A census that lists none also asks the programs' list of living connections. See [still-connected](../still-connected.md).
- **Test:** `tests/finds/drain/test_moved_sockets_end_a_removal.py`.
- **Cost:** A connection whose end the gate did not see can hold a drain for five minutes, though not past its deadline.
