# A phone whose handshake a flood has pushed out is never greeted

- **Found by:** A model tester, on bd467ff, tracing the record check's "never greeted".
- **How it showed:** 40 of 40 phones whose last ACK was lost were not greeted in 36 s, in each of three runs. 40,000 fake SYNs with other options followed theirs, at a gate sized for 4,000 connections. After 3,000 all were greeted. The default size would take about 800,000, which was not run.
- **Cause:** `Reminders::pending` took a handshake that was not in the cache for one that had ended, even if its row had overflowed.
- **Fix:** The reminder keeps the cookie, and goes on while the row has overflowed and the cookie is not spent. It then asks with a keepalive, which moves no NAT, since a copy of the SYN may have had another answer.
- **Test:** `tests/finds/handshake/test_pushed_out_phone_never_greeted.py`.
- **Cost:** 16 bytes for each reminder.
