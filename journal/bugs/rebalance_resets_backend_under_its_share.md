# A rebalance reset clients on a backend that was far under its share

- **Found by:** A model tester.
- **How it showed:** Three backends held 2,700, 300 and 0. While the first one's gate restarted, the second lost 89 clients. With the first cut off from one controller, it lost 279.
- **Cause:** The shares were worked out twice a second from whichever backends answered just then. One that dropped out took its connections out of the total.
- **Fix:** A pool closes nothing while an active backend of it has come or failed in the last 30 s, or is still counting. A controller that has not heard a gate for 15 s, although balancers reach it, answers 503, and the command moves to another.
- **Cost:** After a crash, the backend's pool waits 30 s before it is rebalanced.
- **Test:** `tests/finds/drain/test_rebalance_resets_backend_under_its_share.py`.
