# A backend that returned answered SYNs that another had answered

- **Found by:** A model tester, on 0.6.1 before its release.
- **How it showed:** A server listened again as the router moved flows, and 20 of 240 slow phones behind a NAT broke.
- **Cause:** Placing makes eight attempts, and only three were retraced.
- **Fix:** If three do not settle it and a gate of the pool has just reopened, the control thread retraces all seven that use the table, and then offers the SYN to its bucket's claimants. To keep the offers few, a gate's change counts only at the doors that changed, and a moved slot prolongs the search only if its former gate may have been shut.
- **Test:** `tests/finds/placement/test_returning_backend_answers_twice.py`.
- **Cost:** More offers for 8 s after most of a pool has returned.
