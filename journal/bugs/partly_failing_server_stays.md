# A server that fails under half of its clients stays (open)

- **Found by:** Reading [the rule](../serving-health.md).
- **How it shows:** In a unit test, a backend that serves two clients in three is never found behind. Nor is a server that sends an error and closes. At quiet rates, one that serves nobody is found only after 24 clients.
- **Cause:** A backend is behind only below half of its share.
- **What failed:** [A limit of three quarters](../experiments/behind-at-three-quarters.patch), with a gate that agrees if a quarter of its clients failed. The marked test then passes. But we gave three sound servers the same traffic from 30 reused ports, 6 of which led to one of them, and a third of all calls were ones that any server hangs up on.
  That backend was out for half of the run and served 264 calls, against 549 without the patch. For the same odds of a false finding, the limit also needs 40 failed clients where 24 are promised.
- **What cannot be fixed:** An error and a short reply are the same packets to a balancer, which reads no protocol. And a server that fails only real clients shows nothing until some have come. `--ready-check` lets the server itself say so.
- **Test:** `Laggards.SoIsOneThatFailsAThirdOfItsPhones`, marked.
- **Status:** Open.
