# `hover explain` believed a controller that was cut off

- **Found by:** A model tester, on 0.6.1.
- **How it showed:** The first controller was cut off from the fleet. `explain` said that no backend held a live connection, and that a service did not exist.
- **Cause:** It alone did not read the store first, so its answer was never `stale`, and the empty one came soonest.
- **Fix:** It reads first, as the others do. Without a quorum the answer is `stale` and a refusal is a 503, so the command goes on to the other controllers.
- **Test:** `tests/finds/cli/test_explain_asks_a_cut_off_controller.py`.
- **Cost:** One read of the store. Without any quorum, a mistyped request takes 5 s to fail.
