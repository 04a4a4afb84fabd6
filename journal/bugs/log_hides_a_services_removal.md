# `hover log` hid a service's removal

- **Found by:** A model tester.
- **How it showed:** An `apply` removed a service and altered one weight. The log showed only the weight.
- **Cause:** A line had the backends or the rest, never both.
- **Fix:** It has both, and says whether stamps went on or off.
- **Test:** `tests/finds/cli/test_log_hides_a_services_removal.py`.
