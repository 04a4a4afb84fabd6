# A few finished handshakes hid a mute backend

- **Found by:** A model tester.
- **How it showed:** A backend's replies reached only a monitor. It stayed `up`, and 467 of 1,330 clients hung. 0.6.0 left it out, and no release had this bug.
- **Cause:** The first fix against floods called a door mute only if no handshake at all finished.
- **Fix:** A door is also mute if SYNs come about as usual, and under half as many finish as usual. See [Blaming a server](../blaming-a-server.md).
- **What is left:** In a flood, or at a door that has never served its clients, one finished handshake still hides the loss.
- **Cost:** None.
- **Test:** `tests/finds/health/test_one_finished_handshake_hides_a_mute_backend.py`.
