# Half-closed connections do not count

- **Found by:** A model tester, on 0.6.0.
- **Promise:** N12, A14.
- **How it showed:** A server that shut down its sending half and read on had 40 phones under a cap of 10, and `backend list` showed none.
- **Cause:** The server's FIN was taken for the end of the connection.
- **Fix:** A connection counts until its server can neither read nor write. See [still-connected](../still-connected.md).
- **Test:** `tests/finds/placement/test_half_closed_connections_pass_the_cap.py`.
