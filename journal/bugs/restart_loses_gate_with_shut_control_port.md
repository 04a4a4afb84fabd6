# A balancer that detours loses a gate whose control port is shut

- **Found by:** A model tester, by reading the poller.
- **How it showed:** A backend's firewall dropped UDP 6081, and all 200 phones without stamps were still served. Then one balancer was restarted, or was cut off from that backend.
  12 and 26 of them had no answer in 20 s. The balancer stayed in ECMP, and counted the backend as detoured and none as silent.
- **Cause:** A relay passes a poll to the gate's data port, and anything else to its control port (`Balancer::relay_port`). So polls prove a way that lookups do not take.
  A new process polls a data port only after a `Checkup`, which a sound gate sends only for a poll on its control port. So it detours for good, with no cut at all.
- **Fix:** A relay passes a lookup to the port to which it passes polls.
- **Second fix:** The new process still kept its detour. Once every balancer had restarted, the gate read as silent, and 36 of 100 phones hung. Now a balancer [polls the data port first](../tagged-messages.md).
- **Test:** `tests/finds/lookups/test_restart_loses_gate_with_shut_control_port.py`.
