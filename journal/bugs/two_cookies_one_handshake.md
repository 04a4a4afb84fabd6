# A SYN repeated without ECN got another number

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Behind a Linux NAT, with a round trip over 1 s, 0 of 40 phones were served.
- **Cause:** ECN was part of the cookie. The NAT followed the second answer, and the phone the first.
- **Fix:** ECN is out of the cookie, and [the cache](../one-entry-one-handshake.md) gives every repeat the first number, whatever else has changed.
- **Test:** `tests/finds/handshake/test_two_cookies_one_handshake.py`.
- **Cost:** A handshake that a flood has pushed out opens without ECN.
