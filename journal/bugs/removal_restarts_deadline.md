# Restarts began a dead backend's deadline again

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** The controllers were restarted one at a time during a dead backend's removal, which was due after 30 s, and it took over 38.
- **Cause:** Each controller timed the removal from when its process first saw it. Only a live gate passes ages on.
- **Fix:** A drain's age is part of the controller's [recollection](../recollection.md).
- **Test:** `tests/finds/drain/test_removal_restarts_deadline.py`.
