# Repeating a drain evicted a backend that was switched off

- **Found by:** A model tester, on 0.6.1. 0.6.0 has it too.
- **How it showed:** A backend was drained and switched off, with eviction on. The same `drain` or `apply` said "Already so", and within 0.5 s the backend was removed by force.
- **Cause:** A repeat gives the drain a new date, so it no longer counted as spent. The backend's silence had been counted all along.
- **Fix:** A repeat leaves the drain spent unless the controller hears its gate. Silence is not counted while it is spent, so an `undrain` during the host's boot gets the whole allowance.
- **Test:** `tests/finds/resets/test_repeated_drain_evicts_a_backend.py`.
