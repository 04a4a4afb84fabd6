# A backend that was switched off kept a lossy balancer in

- **Found by:** A model tester.
- **How it showed:** One drained backend of three was off. A balancer whose link lost large packets stayed, and a third of the clients hung.
- **Cause:** Against a measured loss, a peer was charged with every silent gate. That dated from when the loss was measured by missed polls, which a dead gate raises.
- **Fix:** A gate that both have lost counts against neither.
- **What is left:** While a gate is silent for all, the balancer may wait a round and 3 s, as for lost gates, and not 2 s.
- **Cost:** None.
- **Test:** `tests/finds/withdrawal/test_idle_backend_keeps_lossy_balancer_in.py`.
