# An unforced `apply` took three quarters of a service's backends

- **Found by:** A model tester.
- **How it showed:** The file only lacked three `pool` lines.
- **Cause:** The rule of half counted a backend as lost only if it stopped being active.
- **Fix:** It also counts one that moves to a pool which does not serve the service.
- **Test:** `tests/finds/changes/test_apply_moves_most_of_a_pool.py`.
