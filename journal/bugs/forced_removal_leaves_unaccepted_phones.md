# A forced removal never reset a client that no server had accepted

- **Found by:** A model tester.
- **How it showed:** 30 clients without timestamps lost their last ACKs, and their backend was removed. None was reset when it spoke.
- **Cause:** Only the cookie named the gate, and a balancer told a departed gate of an orphan only on other evidence.
- **Fix:** It treats a departed gate as it does a rebooted one: it tells it of a packet that comes twice, and the gate checks the cookie's seal.
- **Cost:** None.
- **Test:** `tests/finds/resets/test_forced_removal_leaves_unaccepted_phones.py`.
