# A host's own calls open on it just after its drain

- **Found by:** A model tester, in [the fix for a host's own calls](../own-calls.md).
- **Promise:** B7 and D1.
- **How it showed:** For up to 120 ms after a drain was acknowledged, calls from the backend's host and its container still reached its server: 75 of 80 that were made at once. None of 80 phones did.
- **Cause:** The gate confirms a drain at once. Its programs learn of the far doors from the thread that mends the host, after the next tick.
- **Test:** `tests/finds/own_calls/test_own_calls_outrun_a_drain.py`.
- **What we tried:** [Confirming a drain only once the programs have the far doors](../experiments/drain-awaits-far-doors.patch). None of 80 calls then reached the draining host, and the median drain took 139 ms, up from 80. But each drain then waits for the kernel's network lock, which another program can hold for seconds, and for which [no answer of a gate's may wait](network_lock_silences_new_gate.md). We did not time that case.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open. Such a call reaches a server of the right pool, and the drain counts it. Writing the doors at once would serve only containers: the host's own calls also need a route that names their source.
