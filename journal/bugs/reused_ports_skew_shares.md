# Reused ports put a share over 10% off

- **Found by:** A model tester, on 0.5.0: in a large scenario one backend got 2,333 connections and was due 2,595.
- **How it showed:** In the test, 60 ports dial 125 times each. Three equal backends got 2,125, 2,500 and 2,875 connections.
- **Cause:** A 5-tuple hashes to the same backend at every use.
- **Fix:** Gates that are over their share pass some SYNs on. See [A share error of 11.7%](../shares-and-reuse.md).
- **Test:** `tests/finds/placement/test_reused_ports_skew_shares.py`.
- **Cost:** While shares are being corrected, up to a third of a gate's SYNs cross the fleet twice more.
