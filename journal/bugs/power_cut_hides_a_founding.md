# After a founding and a power cut, the old fleet's backup undoes later requests

- **Found by:** A model tester, on bd467ff.
- **Promise:** B11, D4, K2.
- **How it showed:** The controllers and the balancer lost their disks, the fleet was founded again, and its backends were added. Then the controllers rebooted on their own disks while the balancer was down. The restore of the old fleet's backup exited 0, and a drain from before the loss replaced the acknowledged add. So it did with another change before the restore.
- **Cause:** `later_since` (`src/control/footing.cpp`) gives nothing while a doubt lasts, unless the last epoch was blind, so it never looks at the founding's note. A change during the doubt opens an epoch and raises `own_since`, and the requests between the founding and the power cut are then not moved.
- **Fix:** A store whose log shows no merge since its founding puts all its requests after a backup that lacks the founding's note and has no request in common, whatever doubt it is in (`Batch::is_from_before_founding`).
- **Why not the note alone:** A store that has taken in another founding's dates would move those too, above a newer backup of that founding.
- **Test:** `tests/finds/store/test_power_cut_hides_a_founding.py`, and the model in `tests/unit/control_merge_test.cpp`.
