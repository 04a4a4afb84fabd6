# A Linux phone that loses no packet loses its socket in a contest

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** C1. The guarantees except a client that "answers neither of the gate's two challenges". This one is a stock Linux on a perfect link, and has answered a challenge just before.
- **How it showed:** Four late copies of the previous phone's last ACK came at 0, 0.06, 0.42 and 1.1 s, while the server had yet to speak. 10 of 10 connected phones were reset, and their kernel counted two `TCPACKSkippedChallenge` for each. With the same copies 0.6 s apart, all 10 were served.
- **Cause:** Linux answers a SYN on an open connection once in 500 ms (`tcp_invalid_ratelimit`). In `src/packet/gate/handshake/contest.hpp` the phone's answer only renames the contest, so the next copy begins another, whose two challenges are 300 ms apart and both fall in that silence. The gate's repeats of the previous phone's SYN-ACK, which now go to a live socket's phone too (`src/gate/handshake/syn_ack_retries.cpp`), start the same silence.
- **Fix:** The challenges are 700 ms apart, so Linux answers at least one, and the rival wins 1.3 s after the second. An answer does not refute the rival for good: it may be a late packet of a phone that has gone, and the real one would then hang. A rival that is real now waits 2 s, where it waited 0.9.
- **Test:** `tests/finds/handshake/test_rate_limited_phone_loses_contest.py`.
