# An unlisted balancer's old set undoes what a new founding was asked

- **Found by:** A model tester, on 54255c2.
- **Promise:** B11, D4.
- **How it showed:** The controllers and the listed balancer lost their disks, the fleet was founded again, and its backends were added as they had been the first time. A balancer that was not listed returned with the old set, and a drain from before the loss replaced the acknowledged add.
- **Cause:** By the code, the founding is not blind, since every listed balancer was heard. The same list gets the same ids at the same counter, so `later_since` (`src/control/footing.cpp`) takes the old set for the store's own future.
- **Fix:** Open. Gates that are in reach pass the old set on within seconds, before any request, which avoids it.
- **Test:** `tests/finds/control/test_old_set_undoes_a_new_start.py`.
