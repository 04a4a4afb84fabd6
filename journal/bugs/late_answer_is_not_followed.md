# A short cut and a drain let two backends answer one SYN

- **Found by:** A model tester.
- **How it showed:** A backend was cut off for 1.3 s, answered the phones' third SYNs, and was drained. Another backend answered their fifth. Behind a NAT, 44 of 90 phones with a round trip of 2.8 s broke.
- **Cause:** A balancer kept a SYN's copies together for 3 to 4 s from the first, which the cut had lost.
- **Fix:** The time runs from the last copy that a gate in service was sent.
- **Test:** `tests/finds/placement/test_late_answer_is_not_followed.py`.
- **Cost:** A phone whose backend fails without falling silent goes elsewhere 3.6 s after that backend is left out, and not 3 to 4 s after its first SYN.
