# The lab says that it is up before its third controller has joined

- **Found by:** A whole run of the tests, on 7e85ae9 and a busy machine. It is a fault of the lab.
- **How it showed:** `test_killing_the_leader_hits_the_leader` killed the leader, and found two controllers with no etcd.
- **Cause:** All three start at once with `--bootstrap`. Two of them each heard only the third, and founded a cluster. That is safe: the third followed one, and the other gave up its own a second or two later, and stopped its etcd to join. The lab waited only for a quorum, so a test could begin in that moment.
- **Fix:** The lab waits up to 10 s for every controller to be ready. No test has changed.
- **Test:** That test, when the race happens. Nothing forces it.
