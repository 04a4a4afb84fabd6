# One sender's bounced fakes filled the room for lookups

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 17 of 120 moved phones waited over 1 s, and 2 over 10 s.
- **Cause:** A flow was sure of room for 32 packets in each of 32 lookups, and a full room refused every lookup.
- **Fix:** A flow is sure of 8 packets in each of 2, and gets more only from the first half of the room. A lookup with no room for its packet still makes its entry.
- **Test:** `tests/finds/floods/test_stamped_acks_block_lookups.py`.
- **Cost:** In a flood, an upload that needs a lookup may lose more of its window.
