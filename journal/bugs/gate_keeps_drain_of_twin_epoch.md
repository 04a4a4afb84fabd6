# A gate keeps a drain from another epoch of the same number

- **Found by:** A model tester, from what [gate_keeps_abandoned_set](gate_keeps_abandoned_set.md) left.
- **How it showed:** The store was recovered twice from the same set of a balancer, and a backend was drained in between. Its gate was down for the second recovery and five changes to another backend. Afterwards the set said active, and the gate did not accept.
- **Cause:** Both recoveries chose the same epoch and counter. A gate's answer gives only its set's counter, so once the store has passed that, it looks like a gate that has had no need to fetch.
- **Fix:** None yet. An attempt [took late gates for forks](late_gate_passes_for_a_fork.md).
- **A wrong guess:** The first test opened the lost epoch with a restore, and passed. A recovery from a balancer adds a million to the counter, so the gate saw that it was behind.
- **Test:** `tests/finds/control/test_gate_keeps_drain_of_twin_epoch.py`.
