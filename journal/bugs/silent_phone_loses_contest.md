# A phone with no signal loses its socket to its port's last phone

- **Found by:** A model tester, on 0.5.0, as what remains of [contest_outruns_phone](contest_outruns_phone.md).
- **How it showed:** An accepted phone heard nothing for 3 s, while an ACK and two retransmissions of the port's previous phone arrived. It was reset.
- **Cause:** Any three packets of a rival over 2 s won, if the socket's phone was silent.
- **Fix:** Only a rival's answers count, so retransmissions and keepalives never win.
- **Test:** `tests/finds/record/test_silent_phone_loses_contest.py`.
- **Status:** Open if two of the late packets are bare ACKs. [The gate cannot tell those from a live rival's](../two-phones.md#the-rival-must-answer-too) unless the rival echoes something fresh.
  So it cannot be fixed for rivals without timestamps. For those with them, as the test's, an echo could tell, and that has not been built.
