# A server's segment size was ignored

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With `TCP_MAXSEG` or a firewall's clamp at 1,200, 0 of 10 phones got a long message through a path of 1,300 bytes.
- **Cause:** The gate's SYN-ACK and its request knew only the fleet's MTU and the cookie.
- **Fix:** The SYN-ACK announces no more than the host's answer to the probe did. A listener with `TCP_MAXSEG` gets spliced connections. See [who-makes-the-socket.md](../who-makes-the-socket.md).
- **Test:** `tests/finds/handshake/test_listener_segment_size.py`.
- **Cost:** A change takes up to 0.5 s to reach SYN-ACKs, and a restarted gate lacks the size until its first probe.
