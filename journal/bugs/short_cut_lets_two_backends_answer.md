# A short cut let two backends answer one SYN

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A backend was cut off for 3 s while 90 phones with a round trip of 2.4 s dialled through a Linux NAT. 29 were answered twice, and broke after `connect`.
- **Cause:** A SYN's copy was placed elsewhere once its gate was silent, although the first answer was still on its way.
- **Fix:** [The copy waits](../syn-copies.md#a-gate-that-falls-silent) for just under 3 s.
- **Test:** `tests/finds/placement/test_short_cut_lets_two_backends_answer.py`.
- **Cost:** A phone that dials a backend in the second before it is found silent connects after 3 s, not 1 s.
