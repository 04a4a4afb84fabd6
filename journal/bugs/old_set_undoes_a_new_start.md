# An unlisted balancer's old set undoes what a new founding was asked

- **Found by:** A model tester, on 54255c2.
- **Promise:** B11, D4.
- **How it showed:** The controllers and the listed balancer lost their disks, the fleet was founded again, and its backends were added as they had been the first time. A balancer that was not listed returned with the old set, and a drain from before the loss replaced the acknowledged add.
- **Cause:** The same list got the same ids at the same counter, so nothing told the old set from the store's own future, and `later_since` (`src/control/footing.cpp`) took it for that.
- **Fix:** A founding leaves a note with a random number in the set. A set that lacks it is not the store's future, so the store's requests come last.
- **What was turned down:** To hold that a store which has lost nothing has no future. Disks can go back without a sign, and the balancers' newer set must then win.
- **Cost:** One id.
- **Test:** `tests/finds/store/test_old_set_undoes_a_new_start.py`, and `tests/unit/control_merge_test.cpp`.
