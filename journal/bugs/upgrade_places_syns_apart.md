# During an upgrade, balancers chose different gates for a dead backend's SYNs

- **Found by:** A model, before 0.6.0.
- **How it showed:** A unit test compared the second choice with 0.5.0's.
- **Cause:** 0.6.0 made neighbouring flows fall back together, whatever its peers did.
- **Fix:** In format 1 a balancer hashes again as 0.5.0 does.
- **Test:** `HealthTest.InFormat1ADeadBackendsSynsGoWhereTheLastReleaseSendsThem`.
- **Cost:** Until `hover upgrade finish`, a dead backend's flows scatter their claims as on 0.5.0. A 0.6.0 balancer that is still in format 1 chooses differently from both.
