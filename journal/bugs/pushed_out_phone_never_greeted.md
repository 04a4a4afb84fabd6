# A phone whose handshake a flood has pushed out is never greeted

- **Found by:** A model tester, on bd467ff, tracing the record check's "never greeted".
- **How it showed:** 40 of 40 phones whose last ACK was lost were not greeted in 36 s, in each of three runs. 40,000 fake SYNs with other options followed theirs, at a gate sized for 4,000 connections. After 3,000 all were greeted. The default size would take about 800,000, which was not run.
- **Cause:** `Reminders::pending` takes a handshake that is not in the cache for one that has ended, even if its row has overflowed.
- **Fix:** None yet. The reminder has the SYN, from which the cookie can be made again, and a finished handshake's cookie is spent.
- **Test:** `tests/finds/record/test_pushed_out_phone_never_greeted.py`.
- **Status:** Open. The phone is served once it speaks.
