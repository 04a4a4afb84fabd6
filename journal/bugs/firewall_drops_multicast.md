# A firewall that drops multicast hung every phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** That backend's share of 60 phones connected and heard nothing.
- **Cause:** The handshake that conntrack was shown was marked as multicast, to keep it from TCP.
- **Fix:** The gate splices: it plays the handshake to the kernel, which makes the socket as usual. See [who-makes-the-socket.md](../who-makes-the-socket.md).
- **Test:** `tests/finds/host/test_firewall_drops_multicast.py`.
- **Cost:** A spliced connection costs about half as much again to open and close.
