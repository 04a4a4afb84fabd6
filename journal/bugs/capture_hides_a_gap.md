# `capture` hid the gap that a gate's restart left

- **Found by:** A model tester.
- **How it showed:** The file had 240 to 265 of 400 replies, and no loss was reported.
- **Cause:** The controller started that node's stream again, and kept no note. If it had received nothing yet, it did not even learn of the restart.
- **Fix:** An order says that the stream had begun, so a node that has forgotten it always says so. Such a node, and one that answered late, is named at the end.
- **Test:** `tests/finds/cli/test_capture_hides_a_gap.py`.
