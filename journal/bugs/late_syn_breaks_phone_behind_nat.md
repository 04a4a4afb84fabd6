# A late SYN broke a connection on a draining backend

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 0 of 20 established phones behind a NAT went on.
- **Cause:** The copy went by the table, another gate answered it, and the NAT started afresh.
- **Fix:** A SYN is first offered to the gates that claim its 5-tuple, and a socket challenges it even while draining. See [Ranking evidence](../ranking-evidence.md).
- **Test:** `tests/finds/placement/test_late_syn_breaks_phone_behind_nat.py`.
- **Cost:** SYNs that match a claim, about one in 60 by chance, pass through the control thread.
