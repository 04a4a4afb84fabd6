# One flipped bit called off a handshake

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A last ACK arrived with RST set and a wrong checksum, and the connected phone was then reset.
- **Cause:** The gate forgot the handshake on a RST that nobody had checked.
- **Fix:** It checks the sum of every SYN and RST, and of any segment that it would answer with a RST.
- **Test:** `tests/finds/handshake/test_corrupt_rst_cancels_handshake.py`.
