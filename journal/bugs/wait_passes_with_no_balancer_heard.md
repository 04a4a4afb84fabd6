# `--wait` passed while the controllers heard no balancer

- **Found by:** A model tester, on 7b6e00d.
- **How it showed:** The controllers and a new backend were cut off from both balancers. `add --wait` succeeded, and the only other backend was drained without `--force`. None of 30 new phones was served.
- **Cause:** `NodeWatch::all_tell_reach` is false when no balancer is up, as it is beside an earlier release. Reach is then not judged at all.
- **Fix:** Reach is judged once any balancer has run. Only a fleet that is still being installed passes without one.
- **Test:** `tests/finds/cli/test_wait_passes_with_no_balancer_heard.py`.
