# A controller that could not serve kept pausing the others

- **Found by:** A model tester, before format 2 was released.
- **How it showed:** In 300 simulated seconds, a controller whose etcd exits at once led to 10 clusters. Two controllers that reached only the third led to 18, and each put the other out of the quorum.
- **Cause:** A controller without a quorum founded a cluster whether or not that could help. Only a back-off of 64 s limited it.
- **Fix:** An etcd that exits before it has answered must run alone before its controller founds again. Nobody founds a cluster that is no larger than one that serves. And a member that runs but cannot reach the others backs off for up to 18 hours, since it joins by itself once it can.
- **Test:** `tests/finds/store/test_broken_etcd_pauses_the_others.py`, and three cases in `tests/unit/control_store_test.cpp`.
