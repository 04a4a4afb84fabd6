# One silent gate stopped the resets of stamped phones

- **Found by:** A model tester, as part of [a wider bug](silent_gate_stops_resets.md).
- **How it showed:** With one other backend down, no phone of a rebooted backend was reset. A large fleet nearly always has one down.
- **Cause:** Every reset of an orphan waited for every member's claims. That is needed for evidence of the 5-tuple alone, or of the timestamp alone.
- **Fix:** A stamp together with the same gate's claim names the very connection, as a grave does. Given both, a balancer does not wait for the claims of silent members.
  All else stands: every other member has given its claims, every claimant of the connection or its bucket has said no, silent or not, and a quorum has vouched for the set.
- **The chance:** A silent gate's own timestamps never name another gate, whatever the phone's port and first number. One that a middlebox rewrites, or a 0.3.0 gate's, names a given gate once in 2^24, by calculation.
  That gate must also claim the 5-tuple, and the balancer lack the silent gate's claim.
- **Cost:** None in messages.
- **Test:** `tests/finds/resets/test_silent_gate_stops_stamped_resets.py`, and `Records.*`. `Resets.SilenceOfAnotherMemberProvesNothing` had asserted the bug, and now has the silent member hold the 5-tuple's next connection.
