# A device on lwIP was served only at its first few boots

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 2 or 3 of 6 boots were served.
- **Cause:** lwIP starts from the same port and first number, as in [same_isn_locked_out](same_isn_locked_out.md).
- **Fix:** The same.
- **Test:** `tests/finds/handshake/test_phone_that_reboots.py`.
