# A previous phone's late packets reset an accepted connection

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With no flood, a late SYN and ACK of the port's last user destroyed a socket whose bytes the server had read.
- **Cause:** The latest SYN had a right to any socket that had had nothing acknowledged, and a late copy looks latest.
- **Fix:** No one segment destroys a socket. Its phone is asked: see [the contest](../two-phones.md).
- **Test:** `tests/finds/handshake/test_previous_phone_resets_accepted.py`.
- **What is left:** [silent_phone_loses_contest](silent_phone_loses_contest.md), which is open.
