# A stateful firewall passed the probe and dropped phones

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 25 or 48 of 150 phones hung, by the rule, with no withdrawal.
- **Cause:** The probe was one SYN for the first port.
- **Fix:** Each port is probed with a SYN, its ACK, and an ACK with no SYN. The balancer then yields as for any [fault](../when-to-withdraw.md).
- **Test:** `tests/finds/withdrawal/test_balancers_stateful_firewall.py`.
- **Cost:** Three packets for each port and family, four times a second.
