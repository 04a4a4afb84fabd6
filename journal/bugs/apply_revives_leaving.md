# `apply` called off a removal

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** An `apply` with no state, of a file that still listed a `leaving` backend, made it active.
- **Cause:** Only `draining` was left alone.
- **Fix:** Any drain is. A listed backend stays in the set, so it becomes `draining`, with the same deadline.
- **Test:** `tests/finds/changes/test_apply_revives_leaving.py`.
- **Cost:** To undo a removal, a list must now say `state = "active"`, or the operator runs `undrain`.
