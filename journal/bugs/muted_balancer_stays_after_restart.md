# A balancer that cannot send to control ports stays in service after a restart

- **Found by:** A model tester, by shutting each port in each direction.
- **How it showed:** One balancer's firewall dropped what it sent to other nodes' UDP 6081, and all 100 phones without stamps were still served. After its restart it detoured to every gate
  and stayed in ECMP, and 32 had no answer in 20 s.
- **Cause:** A new process [never tries a gate's data port](restart_loses_gate_with_shut_control_port.md) without a `Checkup`, so it detours. Its polls go to the relay's data port,
  but its lookups go to the relay's control port (`Poller::send`).
- **Fix:** None yet. A lookup could go to the relay's port that polls take (`Peers::port_for_polls`), but would there queue behind phones' packets and floods, on every detour. No code was tried.
- **Test:** `tests/finds/balancer/test_muted_balancer_stays_after_restart.py`.
