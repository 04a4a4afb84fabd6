# A rotation without a quorum leaves a set that no node accepts

- **Found by:** A model tester, on 0.6.0.
- **Promise:** K4, B13, P6, K2.
- **How it showed:** The keys were rotated by the manual while the controllers had no quorum, and every node took each step. A balancer that restarted refused its stored set and the controllers', and all 20 connections hung. With the balancer left running, the manual's recovery for a controller that cannot be replaced failed: each `hover restore` got "the store is behind the balancers".
- **Cause:** A set is signed only when its version changes (`Controller::follow_store`), and `rekey` needs a quorum. Nothing checks for the new signature before `retire`: the metrics show only control keys. A running balancer goes on greeting with a version that nobody can fetch, so `RecordKeeper::lost_` stays true and `plan` takes no request, not even a restore.
- **Test:** `tests/finds/channel/test_rotation_without_a_quorum.py`.
- **Fix:** A controller that takes new keys signs its committed version again, which needs no quorum, and serves that once the old key is retired. A restore waits only 5 s for a copy that does not come.
- **Second fix:** A controller that had restarted since the quorum was lost had no committed version to sign. It now signs what its disk holds, if that is exactly the version with which a running balancer greets it. Signing it in any case would let an old disk give a stale set to an empty balancer.
- **What is left:** If every balancer restarts as well before such a controller has heard one, nobody has a set until there is a quorum. That case of the test is marked. Storing the new signature on the balancers before `retire` would mend it, and has not been tried.
