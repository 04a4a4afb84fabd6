# A controller that had just started drained the last server

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** An unforced drain of the only backend got 200.
- **Cause:** The ports to guard were copied as the request came, and there are none before the first set.
- **Fix:** The ports come from the set that is being changed. The health of the backends had the same gap, so such a change also waits for the gates' first answers.
- **Test:** `tests/finds/changes/test_last_server_after_restart.py`.
- **Cost:** Up to 1 s for an unforced drain in a controller's first second.
