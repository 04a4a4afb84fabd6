# A drain that only its gate has is lost if the gate returns after the recovery

- **Found by:** A model tester, on bd467ff.
- **Promise:** B7, B11. [Guarantees](../../docs/guarantees.md#4-an-acknowledged-change-lasts-and-spreads-within-3-s) said that a change survives on a gate that returns.
- **How it showed:** The controllers lost their disks, and the set returned from a balancer that had missed a drain. The gate had confirmed it, and its process was down for the recovery. It returned seconds later, with no request in between, and the backend stayed active.
- **Cause:** An epoch opens once every listed balancer is heard, and gates are not waited for. The gate's set was then older than the store's, so it was not merged, and the gate replaced it at the first poll of any balancer.
- **Fix:** A gate whose entry a new epoch alters keeps its former set, and offers it to the controllers for a minute of their polls (`fleet/overruled_set.hpp`). They check its signature, and merge it if it dates a request for that gate later than the store does (`Batch::has_lost_request`). Requests made since the recovery still win.
- **Why not wait for the gates:** One dead backend would hold up a recovery.
- **What is left:** The gate follows the recovered set until the merge, so it may accept phones for a few seconds, and the deadline starts again. The offer is in memory, and both ends need 0.5.0. It is passed over if it is from another founding or an epoch as late as the store's, or while a balancer that the recovery did not hear stays silent. A gate offers nothing for a change to another backend or a setting, or if the recovered set lacks its backend. A backup brings all of those back.
- **Test:** `tests/finds/control/test_returning_gate_is_overruled.py`, and `tests/unit/control_gate_history_test.cpp`.
