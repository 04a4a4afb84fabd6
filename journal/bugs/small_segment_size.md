# A phone that asked for small segments got large ones

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Phones that announced 400 bytes in IPv4, or 1,140 in IPv6, never got a 1,300-byte answer.
- **Cause:** A cookie holds no smaller size than 536 or 1,220, and the kernel makes no request with one.
- **Fix:** The gate remembers such a SYN's size, and splices with it. See [who-makes-the-socket.md](../who-makes-the-socket.md).
- **Test:** `tests/finds/handshake/test_small_segment_size.py`.
- **Cost:** A table of 16,384 flows, which a flood of such SYNs can overrun.
