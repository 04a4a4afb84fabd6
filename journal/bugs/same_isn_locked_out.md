# A device with a fixed first number was locked out

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** At its fourth boot it got no SYN-ACK.
- **Cause:** Its SYN gave a spent cookie, so each backend that had served it bounced it.
- **Fix:** A spent cookie has a next generation: see [the cache](../one-entry-one-handshake.md). There are 512 on each backend, for about 70 minutes.
- **Test:** `tests/finds/handshake/test_same_isn_locked_out.py`.
