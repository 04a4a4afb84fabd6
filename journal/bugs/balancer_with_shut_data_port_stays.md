# A balancer whose data port is shut stays in service

- **Found by:** A model tester, by shutting each port in each direction.
- **How it showed:** Routers tunnelled to three balancers, and the firewall of one dropped UDP 6080 on its way in. It stayed in ECMP, and `hover status` showed no fault.
  Of 160 phones, 44 had no answer in 20 s if it forwarded in threads, and 12 in XDP.
- **Cause:** Nothing tries a balancer's own data port. Hellos and the answers to its polls come to the control port, and the probe of its firewall is only for plain IP (`ServiceDevice::probe`).
- **Fix:** Peers probe its data port, and announce each probe at its control port. Six missing in a row count as a [loss](../one-withdrawal-rule.md).
- **Test:** `tests/finds/withdrawal/test_balancer_with_shut_data_port_stays.py`.
