# A routing rule for a firewall's mark takes replies round the gate

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, H4.
- **How it showed:** A backend's firewall marked its replies to some networks, and `ip rule add fwmark 7 table 100` sent them by a second link. Its open connections hung, and new phones connected and were never served, while it read as healthy. With every reply marked it read as `blocked`. The same rule at a priority above 6080 did no harm.
- **Cause:** A rule that is added with no priority goes before the gate's. `Wiring::tend_other_devices` guards only the devices that the programs have sent by, and their question has no mark, port or user. So the host's SYN-ACK and its own sequence numbers reach the phone.
- **Fix:** When another rule comes first, the gate moves its own ahead of that, though never ahead of the rule for the host's own addresses.
- **What was ruled out:** A fixed priority of 0 or 1. Linux would then give all rules that name none the priority 0, in the opposite order.
- **Cost:** Replies go round the gate until its process has seen the new rule, and for good if that rule's priority is 0 or 1. They still follow no mark.
- **Test:** `tests/finds/host/test_earlier_mark_rule_skips_gate.py`.
