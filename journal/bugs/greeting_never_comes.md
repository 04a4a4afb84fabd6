# Phones whose last ACKs were lost together were never greeted

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 0 of 2,000 after 40 s, with no flood. Plain Linux greeted all.
- **Cause:** A repeat of the SYN-ACK that the budget could not pay for was dropped for good.
- **Fix:** It waits its turn, and one that is answered is refunded: see [the cache](../one-entry-one-handshake.md).
- **Test:** `tests/finds/handshake/test_greeting_never_comes.py`.
- **Cost:** The last was greeted some 20 s later. A gate learns of 2,000 unfinished handshakes a second at most. Repeats are put off and not dropped, so after a flood the unit test sees up to 42,700 in all, where it saw under 5,000; their rate is unchanged.
