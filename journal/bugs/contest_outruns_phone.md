# A phone that hears every challenge loses its socket

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** C1. The guarantees excuse a client that "answers neither challenge", and [the contest](../two-phones.md) takes it that a connected phone must answer. Linux does not.
- **How it showed:** With defaults, no flood and a perfect link, an accepted phone whose server had yet to speak was reset by four late packets of its port's previous phone, at 0, 0.05, 0.4 and 1.1 s: an ACK, a first segment and two retransmissions. With `net.ipv4.tcp_invalid_ratelimit=0` on the phone, it was served.
- **Cause:** The phone's answer to the first challenge changes the contest's name (`packet/gate/handshake/contest.hpp`), so the rival's next packet begins another at once. Its two challenges are 300 ms apart, and Linux answers one in 500 ms, so both can fall in that pause. An answer should refute that rival for good, and the challenges should be over 500 ms apart.
- **Fix:** The challenges are 700 ms apart, so Linux answers at least one, and the rival wins 1.3 s after the second. An answer does not refute the rival for good: it may be a late packet of a phone that has gone, and the real one would then hang. A rival that is real now waits 2 s, where it waited 0.9.
- **Test:** `tests/finds/handshake/test_contest_outruns_phone.py`.
- **What is left:** [silent_phone_loses_contest](silent_phone_loses_contest.md), which is open.
