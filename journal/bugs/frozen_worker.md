# A frozen worker among many was found late

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With 64 listeners on one port, a stuck queue was named after 1.4 to over 7 s.
- **Cause:** Each look saw one listener, chosen by a hash.
- **Fix:** Each look walks the port's listeners in the kernel, and follows the connection that has waited longest at any of them. A listing by sock_diag gives only the queues' lengths, which cannot tell stuck from busy.
- **Test:** `tests/finds/health/test_frozen_worker.py`.
- **Cost:** Listeners beyond the 256th are still seen by chance.
