# A gate kept a set from a history that was given up

- **Found by:** Model testers.
- **How it showed:** After a recovery from a balancer that lagged, a gate ignored a drain, or went on with one that the set no longer had.
- **Cause:** A gate fetches only a set that is newer than its own and concerns it. Its own may be of a later epoch than the recovered one, or of another epoch with the same number, and the controllers listened only to balancers for that.
- **Fix:** A controller asks a gate that stays behind or ahead for its set, and merges a newer one (`GateWatch::check_history`).
- **Not covered:** A gate whose set is [from another epoch of the same number](gate_keeps_drain_of_twin_epoch.md), and whose counter the store has passed.
- **Test:** `tests/unit/control_gate_history_test.cpp`.
