# Balancers that lack a backend and a detour stay while under half do better

- **Found by:** A model tester, from the limit of [partly_cut_balancer_stays](partly_cut_balancer_stays.md).
- **How it showed:** Two balancers of three were cut off from one backend and from their peers. Both stayed in ECMP, and 21 of 100 connections hung. With one cut off, none did.
- **Cause:** A balancer that has lost under half of the gates [leaves only if half of the fleet do better](../when-to-withdraw.md#cuts), since those must then carry everything. It does not know whether fewer could.
- **Fix:** None yet.
- **Test:** `tests/finds/balancer/test_cut_majority_stays.py`.
