# A gate kept a set from a history that was given up

- **Found by:** Model testers.
- **How it showed:** After a recovery from a balancer that lagged, a gate ignored a drain, or went on with one that the set no longer had.
- **Cause:** A gate fetches only a set that is newer than its own and concerns it. Its own may be of a later epoch than the recovered one, or of another epoch with the same number, and the controllers listened only to balancers for that.
- **Fix:** A controller asks a gate whose answers do not fit the set for its own, and merges a newer one. For any other it opens an epoch (`GateWatch::check_history`).
- **What is left:** A gate whose last change has the very counter of its last change in the other history is noticed only at its next.
- **Test:** `tests/unit/control_gate_history_test.cpp`.
