# A service was closed although its gate knew that the removal was off

- **Found by:** A model tester, by reading.
- **How it showed:** In a unit test. All the controllers return on disks from before a `service add` that called a removal off, and no balancer is up. They time the removal, and give their word.
- **Cause:** A gate that holds a later request about its own drain closes nothing. Services had no such rule.
- **Fix:** The gate asks for no word while another copy that it holds has a later request about a closing service.
- **Test:** `AGateThatKnowsOfAReprieveWhichTheStoreHasLostClosesNothing` in `tests/unit/control_word_test.cpp`.
- **On the real programs:** `tests/finds/drain/test_lost_reprieve_closes_a_service.py` passes on 0.6.0 too, since the gate's copy reaches the store before its question is answered. Only the unit test loses that copy.
