# A slow clock made a store that was given up pass for the latest

- **Found by:** A model tester, before format 2 was released.
- **How it showed:** Two controllers began afresh, one with its clock a day behind. When the third returned, the join started from its copy. Only late copies' drains are held, so its stale drains could have reset clients.
- **Cause:** Copies were ranked by term, and a fresh store's term comes from the clock.
- **Fix:** A copy is late if a sure majority lacks its committed records.
- **What is left:** If one of the two is down at the return, the clock still decides.
- **Test:** `ControllerThatWasGivenUpIsLateWhateverTheClocksSay` in `tests/unit/control_store_test.cpp`.
