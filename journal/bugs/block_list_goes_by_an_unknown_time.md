# A controller lists blocks by a time that it does not know

- **Found by:** A model tester.
- **How it showed:** A controller that could not tell the fleet's time listed a block that had ended.
- **Cause:** The lists and `explain` used its guess.
- **Fix:** Such an answer is marked `stale`, so commands prefer another controller's.
- **Test:** `tests/finds/floods/test_block_list_goes_by_an_unknown_time.py`.
