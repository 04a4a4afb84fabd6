# A server's brief restart resets connected clients

- **Found by:** A model tester, in the fix for [closed_listener_strands_phones](closed_listener_strands_phones.md). It was never released.
- **Promise:** C1.
- **How it showed:** 20 of 20 clients whose last ACKs were lost were reset, when their server had no listener for 3 s around the repeat at 63 s.
- **Cause:** The rule asked for two looks that find no listener. But an overdue repeat is looked at twice in one tick.
- **Fix:** A door that is found without a listener is watched at every tick, and must have none for 30 s on end.
- **Test:** `tests/finds/handshake/test_brief_restart_resets_unaccepted.py`, and `APhoneOutlastsBriefRestartsOfItsServerThatMeetItsRepeats`.
