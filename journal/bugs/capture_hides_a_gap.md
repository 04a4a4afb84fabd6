# A capture hides a gap

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A gate restarted during a capture, and the file lacked its replies for a while. The command did not say so.
- **Cause,** by reading: The controller learns that the gate had forgotten the order, and renews it in silence.
- **Test:** `tests/finds/operator/test_capture_hides_a_gap.py`.
- **Status:** Open. No fix has been tried.
