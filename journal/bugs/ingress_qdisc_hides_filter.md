# A plain `ingress` qdisc left replies unguarded

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** The gate's two filters took each other's place 20 times a second, and up to 40 of 40 phones hung when the rule was lost.
- **Cause:** `EEXIST` was taken for a `clsact`.
- **Fix:** A first gate refuses such a device and names the fix. One that succeeds another logs it and serves, since an upgrade must not take a fleet down; a leaked clock is then healed ([stamps-that-heal.md](../stamps-that-heal.md)). tcx was rejected: replacing an earlier process's program takes a capability that the gate gives up.
- **Test:** `tests/finds/host/test_ingress_qdisc_hides_filter.py`.
- **Cost:** The operator must change the qdisc.
