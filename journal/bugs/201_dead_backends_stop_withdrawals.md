# With over 200 silent backends, no balancer withdrew

- **Found by:** A model tester.
- **How it showed:** A balancer that reached no gate stayed, and a third of the clients hung.
- **Cause:** A balancer whose list of silent gates did not fit in a message sent neither the list nor its loss, so it never counted as doing better.
- **Fix:** It sends the first 200, a count of the rest, and its loss in a field that 0.6.0 skips.
- **What is left:** Beyond the first 200, two balancers compare only their counts. And such a balancer still makes no lookups for a starved peer.
- **Cost:** None.
- **Test:** `tests/finds/withdrawal/test_201_dead_backends_stop_withdrawals.py`.
