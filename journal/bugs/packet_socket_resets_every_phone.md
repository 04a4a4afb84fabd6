# A packet socket on a backend reset every phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** While any program held a packet socket for IP, 40 of 40 phones connected and were reset.
- **Cause:** IP then gets a clone of each frame, without the request that the gate attached.
- **Fix:** The gate splices: it plays the handshake to the kernel, which makes the socket as usual. See [who-makes-the-socket.md](../who-makes-the-socket.md). Every `GateCase` also runs with unbound packet sockets.
- **Test:** `tests/finds/tcp/test_packet_socket_resets_every_phone.py`.
- **Cost:** A spliced connection costs about half as much again to open and close.
