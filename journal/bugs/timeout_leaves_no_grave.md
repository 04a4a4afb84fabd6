# A short `TCP_USER_TIMEOUT` left no grave

- **Found by:** A model tester.
- **How it showed:** A server gave up on phones after one retransmission, or on a shut window. While another backend was down, they were not reset.
- **Cause:** The kernel sends nothing as it gives up, so the grave is made beforehand, from the second unanswered try. With a user timeout there may be no second try, and a phone with a shut window answers every probe.
- **Fix:** A socket that has a user timeout gets its grave from the first retransmission, and from any probe of a shut window. Other sockets do not, or every ordinary loss would push a grave out.
  For stamped phones [a silent gate](silent_gate_stops_stamped_resets.md) no longer stops the slower proof either.
- **Cost:** One more field is read for each packet.
- **Test:** `tests/finds/tcp/test_timeout_leaves_no_grave.py`.
