# A rebooted backend whose control port is shut resets nobody

- **Found by:** A model tester, on b12db3b, by reading the fix of [restart_loses_gate_with_shut_control_port](restart_loses_gate_with_shut_control_port.md).
- **Promise:** C4.
- **How it showed:** A backend was rebooted, and once it served again its firewall dropped UDP 6081. None of its 23 earlier phones was reset in 15 s, with or without stamps. With another port shut, all were.
- **Cause:** Polls and lookups fall back to the gate's data port. The `Orphan` message, which makes the gate send the reset, went only to the control port (`Poller::tell`, `Balancer::relay_port`).
- **Fix:** [One function](../tagged-messages.md#one-choice-of-way) picks the way of every message, and sends an orphan where polls have arrived.
- **Cost:** None.
- **Test:** `tests/finds/resets/test_shut_control_port_stops_resets.py`.
