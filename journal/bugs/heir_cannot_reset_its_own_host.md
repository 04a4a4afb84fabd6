# An heir cannot reset its own host's calls

- **Found by:** A model tester.
- **Promise:** N5.
- **How it showed:** In a fleet of two backends, one called the other's pool. That backend died and was removed. All 10 phones were reset, but none of the 20 calls from the heir's host and its masqueraded container, in 45 s. Speaking drew no reset either.
- **Cause:** An heir's resets leave by a route lookup that fails for the host's own address, and count as `send_failed`. A second heir hides that, if it is up.
- **Fix:** A reset that the host's routes would not forward is handed to its kernel, as if it had come in. That costs a second route lookup for each reset that the process sends.
- **Test:** `tests/finds/resets/test_heir_cannot_reset_its_own_host.py`.
