# `add --pool --wait` passed a backend that served nothing

- **Found by:** A model tester.
- **How it showed:** The command returned 0 in 0.1 s, for a backend that did not listen on its new pool's port.
- **Cause:** The time since which the backend had been well was kept across the move.
- **Fix:** That trial begins again whenever a gate gets a door that it has not reported on.
- **Test:** `tests/finds/cli/test_add_wait_passes_a_moved_backend.py`.
