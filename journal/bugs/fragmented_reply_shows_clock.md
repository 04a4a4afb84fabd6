# A fragmented reply carried the socket's real clock

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** One ICMP "too big" under 552 bytes hung between 2 and 40 of 40 other phones at that address.
- **Cause:** The kernel fragments before `hover0`, and the gate stamped only whole segments.
- **Fix:** A first fragment is read and stamped as its segment. Dropping it would not do: with `tcp_min_snd_mss=536` every long reply is fragmented. See [stamps-that-heal.md](../stamps-that-heal.md).
- **Test:** `tests/finds/paths/test_fragmented_reply_shows_clock.py`.
- **Cost:** None.
