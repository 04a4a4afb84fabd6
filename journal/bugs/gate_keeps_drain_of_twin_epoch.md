# A gate kept a drain from another epoch of the same number

- **Found by:** A model tester, from what [gate_keeps_abandoned_set](gate_keeps_abandoned_set.md) left.
- **How it showed:** The store was recovered twice from the same set of a balancer, and a backend was drained in between. Its gate was down for the second recovery and five changes to another backend. Afterwards the set said active, and the gate did not accept.
- **Cause:** Both recoveries chose the same epoch and counter. A controller read only the counter of a gate's set, so once the store had passed that, it looked like a gate that had had no need to fetch.
- **Fix:** The answer also has the digest of the gate's set. A controller remembers those of the epoch's last 16,384 versions, and if the gate's differs it opens a new epoch, as it does for a balancer. A gate that fetched late has a version that the store really had, so it is [not taken for a fork](late_gate_passes_for_a_fork.md).
- **What that left:** The gate's set is older by its counter, so it is not merged, and the drain ends unless a backup has it. The digests are in memory: if all controllers restart before the gate is heard, it keeps its entry until that changes, or a `hover restore`.
- **Second fix:** In format 2 the gate [offers its copy](../records-and-their-join.md#offers) until the store covers it, whatever the numbers and with no memory in a controller. The drain survives, and is held. The test now restarts the controllers too.
- **A wrong guess:** The first test opened the lost epoch with a restore, and passed. A recovery from a balancer adds a million to the counter, so the gate saw that it was behind.
- **Test:** `tests/finds/drain/test_gate_keeps_drain_of_twin_epoch.py`.
