# A short cut and one change let two backends answer one SYN

- **Found by:** A model tester, on 0.6.1 before its release.
- **How it showed:** A backend was cut off for 1.2 s while 90 phones with a round trip of 2.8 s dialled through a Linux NAT. A split followed, and they broke after `connect`. A drain or a weight does the same to the slots that it moves.
- **Cause:** `RecentSyns` dates a SYN by its first copy, which the cut lost. The copy at 2 s is answered, and renews nothing. The copy at 4 s is known but not recent, so `decide_syn` neither sends it after the others nor offers it to a former choice.
- **Test:** `tests/finds/record/test_late_answer_is_not_followed.py`.
- **Status:** Open.
