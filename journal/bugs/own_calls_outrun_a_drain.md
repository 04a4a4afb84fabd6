# A host's own calls open on it just after its drain

- **Found by:** A model tester, in [the fix for a host's own calls](../own-calls.md).
- **Promise:** B7 and D1.
- **How it showed:** For up to 120 ms after a drain was acknowledged, calls from the backend's host and its container still reached its server: 75 of 80 that were made at once. None of 80 phones did.
- **Cause:** The gate confirms a drain at once. Its programs learn of the far doors from the thread that mends the host, after the next tick.
- **Test:** `tests/finds/clients/test_own_calls_outrun_a_drain.py`.
