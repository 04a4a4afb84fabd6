# An overtaken ACK drew a RST to a live phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 5 RSTs to 5 phones, once the ACK was over 64 KiB behind a download. A lax NAT would end the connection.
- **Cause:** The gate spared only numbers that were near the socket's own.
- **Fix:** No RST takes a number that the 5-tuple's open socket has sent within the last GiB.
- **Test:** `tests/finds/handshake/test_late_ack_draws_reset.py`.
