# One stopped balancer of two stopped all eviction

- **Found by:** A model tester.
- **How it showed:** A dead backend was still a member after 30 s, with the setting at 5.
- **Cause:** Silence counts only while more than half of the balancers report, and one that had been stopped still counted among them.
- **Fix:** A balancer says that it is stopping, and no longer counts once it has gone. One that only falls silent still does, since it may be serving the very backends that the others miss.
- **What is left:** A controller that restarts meanwhile counts the stopped one again.
- **Test:** `tests/finds/resets/test_lost_balancer_stops_eviction.py`.
