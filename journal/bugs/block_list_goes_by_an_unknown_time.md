# The list of blocks goes by a time that the controller does not know

- **Found by:** A model tester.
- **Promise:** N32.
- **How it showed:** One controller's clock was a day behind, another controller was down, and the third had restarted. `hover block list` gave a day to a block that the balancer had lifted, and did not call the answer stale.
- **Cause:** `Api::prefixes` uses `Controller::unix_ms`, which is the earliest possible time while the clocks disagree. Only what goes to the balancers is guarded by `knows_time`. By reading, `hover explain` does the same.
- **Test:** `tests/finds/control/test_block_list_goes_by_an_unknown_time.py`.
- **Status:** Open. No fix has been tried.
