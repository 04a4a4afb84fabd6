# A server's restart let a second backend answer

- **Found by:** A model tester, on 0.6.1 before its release.
- **How it showed:** 34 of a backend's 40 slow phones behind a NAT broke when its listener was away for 3 s.
- **Cause:** A gate with no listener bounced even a SYN that it had just answered.
- **Fix:** It drops that copy for 4 s, as a draining gate does.
- **Test:** `tests/finds/placement/test_closed_listener_lets_two_answer.py`.
- **Cost:** A client whose first answer was lost just then waits 4 s.
