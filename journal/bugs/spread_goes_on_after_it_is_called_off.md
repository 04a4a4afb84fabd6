# A spread went on after it was called off

- **Found by:** A model tester.
- **How it showed:** `drain --spread-s 0` returned at once. The gate, which had just been cut off, reset over 120 more clients, nearly a minute before the deadline.
- **Cause:** The notary knew that a shorter spread allows less. The code that holds answers back looked only at the drain's id.
- **Fix:** Both go by [one warrant](../warrants.md).
- **Same mistake:** A `restore` that ended a drain did not wait either.
- **Tests:** `tests/finds/drain/test_spread_goes_on_after_it_is_called_off.py`, and `CalledOff` in `tests/unit/control_word_test.cpp`.
