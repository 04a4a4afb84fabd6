# Live backends were evicted when many gates' processes stopped

- **Found by:** A model tester.
- **How it showed:** The processes of 160 gates of 170 were killed. Their hosts, programs and servers were up, yet six backends were evicted.
- **Cause:** A balancer had 100 knocks a second with which to try silent gates' programs, and one that it could not pay for counted as lost. The others counted as heard, so the rule of a third did not apply.
- **Fix:** That budget is gone. A knock goes with one missed poll in several, so the pace of the polls bounds them.
- **Test:** `tests/finds/resets/test_many_stopped_gates_are_evicted.py`.
