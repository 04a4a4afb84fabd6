# A first message was read again after each timeout of its socket

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After a flood, with a short `TCP_USER_TIMEOUT` and a downlink outage, 10 messages were read 20 times.
- **Cause:** Only a grave refused a used cookie, and a socket that gives up early leaves none.
- **Fix:** A cookie is spent as soon as its socket is seen: see [spent cookies](../spent-cookies.md).
- **Test:** `tests/finds/handshake/test_first_message_read_after_each_timeout.py`.
