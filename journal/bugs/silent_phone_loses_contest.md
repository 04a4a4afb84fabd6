# A phone with no signal loses its socket to its port's last phone

- **Found by:** A model tester, on 0.5.0, as what remains of [contest_outruns_phone](contest_outruns_phone.md).
- **How it showed:** An accepted phone heard nothing for 3 s, while an ACK and two retransmissions of the port's previous phone arrived. It was reset.
- **Cause:** Any three packets of a rival over 2 s won, if the socket's phone was silent.
- **Fix:** Only a rival's answers count, so retransmissions and keepalives never win.
- **Test:** `tests/finds/handshake/test_silent_phone_loses_contest.py`.
- **The rest:** A rival with timestamps must [echo a fresh one](../two-phones.md#a-fresh-echo) to win, and one with SACKs must [name a duplicate](../two-phones.md#a-duplicate-sack) or still answer 30 s later. Any other must [still answer 8 s later](../two-phones.md#outliving-every-late-packet).
- **Cost:** A real rival with neither option waits about 15 s, not 2 s, for a socket that the last phone's late segment has taken. `SoIsOneWithoutSacksEither` in `tests/unit/gate_ending_cases_test.cpp` is marked. One that agrees to SACKs and never names a duplicate waits 32 s, where it waited 16, which `SoIsOneThatAgreesToSacksAndNamesNoDuplicate` marks.
- **Status:** Open for packets of a phone without SACKs that are about 9 s late. `NorDoThoseOfAPhoneWithoutSacks` is marked.
