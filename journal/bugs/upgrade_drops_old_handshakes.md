# Upgrading a 0.3.0 gate loses handshakes that its kernel had given up

- **Found by:** A model tester.
- **How it showed:** Phones connected under a 0.3.0 gate, and their last ACKs were lost until the kernel gave the handshakes up, which takes 63 s by default. The gate was then upgraded. When the phones were heard again they got neither an answer nor a reset.
- **Cause:** 0.3.0 keeps such handshakes for 15 minutes, across its own restarts. Today's gate does not read them.
- **Fix:** None yet. It needs a reader of 0.3.0's files, and a third kind of cookie.
- **Test:** `tests/finds/operator/test_upgrade_drops_old_handshakes.py`.
