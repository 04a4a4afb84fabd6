# A controller that had been cut off recorded a new drain as spent

- **Found by:** A model tester, in the fix for [repeated_drain_evicts_a_backend](repeated_drain_evicts_a_backend.md).
- **How it showed:** A backend was repaired and undrained while one controller was cut off. A drain that reached that controller as the cut healed never closed its 20 clients.
- **Cause:** That controller listed the backend as switched off by its old set, and the edit trusted the list.
- **Fix:** The drain must also be spent in the records that the edit is made on.
- **Test:** `tests/finds/drain/test_lagging_controller_spends_a_drain.py`.
