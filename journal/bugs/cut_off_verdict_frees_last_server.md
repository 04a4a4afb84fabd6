# A wrong `cut_off` let the last server be drained

- **Found by:** A model tester, on e75b676.
- **How it showed:** One balancer of two reached the only backend by a detour, and the first controller did not hear the other. All phones were served. An unforced drain of that backend succeeded, and none of 20 new phones connected.
- **Cause:** `Reach` leaves out detours, and `all_tell_reach` leaves out balancers that are not heard. So the backend ailed with `cut_off`, and `check_last_server` does not guard one that ails.
- **Fix:** For the rule of the last server, a backend that seems cut off perhaps serves, as a silent one does.
- **Test:** `tests/finds/changes/test_cut_off_verdict_frees_last_server.py`.
