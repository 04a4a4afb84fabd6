# A phone with no signal loses its socket to its port's last phone

- **Found by:** A model tester, on 0.5.0, as what remains of [contest_outruns_phone](contest_outruns_phone.md).
- **How it showed:** An accepted phone heard nothing for 3 s, while an ACK and two retransmissions of the port's previous phone arrived. It was reset.
- **Cause:** Any three packets of a rival over 2 s won, if the socket's phone was silent.
- **Fix:** Only a rival's answers count, so retransmissions and keepalives never win.
- **Test:** `tests/finds/record/test_silent_phone_loses_contest.py`.
- **Status:** Open only if the previous phone used no timestamps, and two of its late packets are bare ACKs. One with timestamps must [echo a fresh one](../two-phones.md#a-fresh-echo) to win.
  Without them, [no rule can tell](../two-phones.md#the-rival-must-answer-too) those packets from a live rival's. Say that one ACK in 10,000 is over 4 s late, one port in 1,000 is reused that soon, and one new phone in 1,000 is deaf for 2 s.
  Then it meets one connection in 10^10 that follows such a phone, even if the three packets are always late together.
