# A named pool shared a dead backend's clients unevenly

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With weights 6, 1 and 40 and the last dead, the light backend got 1,721 to 1,967 connections where 2,500 were due.
- **Cause:** A named pool had two standby slots for each member, which cannot hold most weights.
- **Fix:** [One slot for each member, which two backends may share](../pools-and-shares.md), holds any weights exactly.
- **Test:** `tests/finds/placement/test_named_pool_falls_back_unevenly.py`.
- **Cost:** 5 MB in each balancer. During the upgrade, old and new balancers differ for a named pool's SYNs that reach the standby list.
