# A draining gate connected new phones

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Its repeated SYN-ACKs connected 20 of 20 whose first had been lost.
- **Cause:** Repeats took no notice of the drain.
- **Fix:** A gate that takes no phones sends a keepalive instead, which only a connected phone answers.
- **Test:** `tests/finds/drain/test_draining_gate_invites_phones.py`.
