# `remove --wait` failed with "not an object"

- **Found by:** A model tester, on e75b676.
- **How it showed:** A balancer was stopped in good order, and the controllers were restarted one at a time. `remove --wait` of a crashed backend then exited 1 with "hover: not an object". Without the restarts it exits 0.
- **Cause:** `strike_confirmed` reads the `version` of each balancer that is behind, and that is null for one that the controller has not heard. The balancer counts as behind because the recollection holds that it has run, and not that it had withdrawn.
- **Fix:** A balancer with no version stays behind, and the command names it. The test first asked for exit 0, which [withdrawn_balancer_joins_island](withdrawn_balancer_joins_island.md) shows to be unsafe.
- **Test:** `tests/finds/drain/test_stopped_balancer_fails_removals.py`.
