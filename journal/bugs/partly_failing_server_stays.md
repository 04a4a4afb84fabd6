# A server that fails under half of its clients stays (open)

- **Found by:** Reading [the rule](../serving-health.md).
- **How it shows:** In a unit test, a backend that serves two clients in three is never found behind. Nor is a server that sends an error and closes. At quiet rates, one that serves nobody is found only after 24 clients.
- **Cause:** A backend is behind only below half of its share.
- **On paper:** For the same odds of a false finding, a limit of three quarters needs a shortfall of 30 clients, and nine tenths one of 86. But clients that reuse their ports put sound backends that far behind, and the gate could then no longer ask that most of its own clients failed.
- **What cannot be fixed:** An error and a short reply are the same packets to a balancer, which reads no protocol. And a server that fails only real clients shows nothing until some have come. `--ready-check` lets the server itself say so.
- **Test:** `Laggards.SoIsOneThatFailsAThirdOfItsPhones`, marked.
- **Status:** Open. No fix has been built.
