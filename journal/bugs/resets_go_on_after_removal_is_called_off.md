# Resets went on after a service's removal was called off

- **Found by:** A model tester, from a line in the manual that allowed it.
- **How it showed:** A gate was cut off just after its resets began. `service add` succeeded, and up to 2,557 more clients were reset.
- **Cause:** Which answers waited for a gate's word to lapse was a list of operations, and `add_service` was not on it.
- **Fix:** [One warrant](../warrants.md) says what a gate may close. An answer waits for each gate whose warrant the change narrows.
- **Cost:** If any gate is silent, that `service add` takes 3 s.
- **Tests:** `tests/finds/drain/test_resets_go_on_after_removal_is_called_off.py`, and `CalledOff` in `tests/unit/control_word_test.cpp`.
