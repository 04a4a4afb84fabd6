# Uploads to a server with a tiny receive buffer crawled

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With `SO_RCVBUF` of 1,500 or less, 200 KB from each of 4 phones was not through in 15 s.
- **Cause:** After a first window of 64 KB, a phone takes one of under a segment for a silly window, and waits for its timer each time.
- **Fix:** The first window is no wider than the host's answer to the probe. See [first_flight_outruns_firewall.md](first_flight_outruns_firewall.md).
- **Test:** `tests/finds/tcp/test_small_receive_buffer_stalls.py`.
- **Cost:** None.
