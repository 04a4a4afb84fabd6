# A backend that had just been moved freed the last server

- **Found by:** A model tester.
- **How it showed:** `backend add NEW --pool media && backend drain OLD` succeeded, though nothing listened on NEW. All 20 new clients failed.
- **Cause:** The guard read "no fault at this port" as "serves it", in a report from the old pool.
- **Fix:** The controller notes [which doors a report speaks of](../guards-by-effect.md), and the drain waits up to 1 s for a new one.
- **Same mistake:** `service list` counted such a backend as serving.
- **Test:** `tests/finds/changes/test_moved_backend_frees_last_server.py`.
