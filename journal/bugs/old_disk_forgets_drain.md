# A drained backend that booted from an old disk took phones

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With it and a balancer cut off from the controllers, it opened 24 of 40 connections.
- **Cause:** Neither could learn of the drain, though another gate heard both the controllers and that balancer: gates fetch only changes that concern them.
- **Fix:** When a balancer is still behind after 2 s, about 20 gates fetch the newer set, and it takes that from them. Opening nothing after a boot until a controller vouches was rejected: starting must not need the control plane. See [gate-outlives-its-host.md](../gate-outlives-its-host.md).
- **Test:** `tests/finds/drain/test_old_disk_forgets_drain.py`.
- **Cost:** **What is left:** if no node that the backend or the balancer reaches has heard a controller since the drain, an old disk cannot be told from a good one, and the backend takes phones until one does.
