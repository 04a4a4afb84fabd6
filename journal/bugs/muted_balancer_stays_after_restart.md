# A balancer that cannot send to control ports stays in service after a restart

- **Found by:** A model tester, by shutting each port in each direction.
- **How it showed:** One balancer's firewall dropped what it sent to other nodes' UDP 6081, and all 100 phones without stamps were still served. After its restart it detoured to every gate
  and stayed in ECMP, and 32 had no answer in 20 s.
- **Cause:** A new process [never tries a gate's data port](restart_loses_gate_with_shut_control_port.md) without a `Checkup`, so it detours. Its polls go to the relay's data port,
  but its lookups go to the relay's control port (`Poller::send`).
- **Fix:** A new process polls the data port first, so it does not detour. On a real detour, a repeated lookup [goes the way of the polls](../tagged-messages.md#one-choice-of-way).
- **Cost:** While the port is shut each lookup waits 35 ms for its repeat, and a balancer makes at most 2,000 repeats a second.
- **Test:** `tests/finds/withdrawal/test_muted_balancer_stays_after_restart.py`.
