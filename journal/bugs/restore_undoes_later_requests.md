# A restore undid later requests

- **Found by:** Model testers.
- **How it showed:** After two losses of the store, an old backup put back a weight and an MTU. After one, it brought back a backend that an `apply` had left out and a port that a request had found removed.
- **Cause:** The merge asked the log where two histories had parted and what had been asked since. A recovery from a balancer has no log, and the log does not say what a request only confirmed.
- **Fix:** The set itself [dates every backend and setting](../merging-histories.md).
- **Not shown:** Two cases that were seen on another draft: that a restore drops settings after a recovery under 0.4.0, and that a recovery loses the newer set of a restarted or silent 0.4.0 balancer. The test keeps both as checks.
- **Test:** `tests/finds/store/test_restore_undoes_later_requests.py` and `tests/unit/control_merge_test.cpp`.
