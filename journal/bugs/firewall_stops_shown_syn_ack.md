# A hardened firewall hung every phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With an anti-spoofing rule, a reverse-path rule or a SYN proxy, a backend's phones connected and heard nothing.
- **Cause:** The gate showed conntrack a SYN-ACK that came in from the wire with the host's own address.
- **Fix:** The gate splices: it plays the handshake to the kernel, which makes the socket as usual. See [who-makes-the-socket.md](../who-makes-the-socket.md). The proxy took two more tries: Linux refuses its ACK for the echo, and its window update carried a timestamp ahead of the stamps.
- **Test:** `tests/finds/handshake/test_firewall_stops_shown_syn_ack.py`.
- **Cost:** A spliced connection costs about half as much again to open and close. Behind a SYN proxy TCP cannot undo a needless timeout by the echo.
