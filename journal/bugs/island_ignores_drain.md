# `drain` succeeded while its backend went on taking phones

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A backend and a balancer were cut off together. `drain` exited 0, and the backend took 19 of 60 phones 5 s later.
- **Cause:** A balancer that is cut off must go on forwarding, so that cannot be prevented. The fault was to call it a success.
- **Fix:** If the gate has not confirmed, the answer lists `balancers_behind`: those whose last word was that they were ready, on an older set. If there are any, the command exits 1 and says that the change stands. The API's status was 200 until 0.6.1, and is now 202: the change is committed, but a script that reads only the status must not take it for done. `service remove` now waits for its gates and reports in the same way. A listed balancer that no controller has ever heard is not counted, or one spare would fail every drain of a dead backend. A controller [remembers the others through a restart](restart_forgets_island.md).
- **Test:** `tests/finds/drain/test_island_ignores_drain.py`.
- **Cost:** Draining a dead backend exits 1 while a balancer is dead too.
