# Each client that dialled a crashed backend waited 3 s

- **Found by:** A model tester, on 0.6.1 before its release. It is a cost of [holding copies](../syn-copies.md#a-gate-that-falls-silent).
- **How it showed:** 75 of 1,800 calls took 3 s, where they took 1 s on 0.6.0.
- **Cause:** Until a gate was found silent it was sent SYNs, which it might have answered.
- **Fix:** [From its first missed poll it is only offered them](../syn-copies.md#a-gate-that-is-overdue). 21 calls then took 3 s. The rest cannot be won back.
- **Test:** `AClientThatDialsADeadGateAfterItsFirstMissedPollIsServedAtItsSecondTry` in `tests/unit/balancer_health_test.cpp`.
- **Cost:** A late gate's new SYNs make two more hops. If the way back is cut, they wait 1 s.
