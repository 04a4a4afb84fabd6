# Blocking UDP 6081 on every balancer withdraws them all

- **Found by:** A model tester, from [a lead](leads-balancer.md#from-measurements).
- **How it showed:** With that rule on all three balancers, ECMP was empty and 30 of 30 stamped connections hung. With it on one, all were answered.
- **Cause:** Each hears nobody, as it would if it alone were cut off.
- **Fix to try:** Greeting peers on the data port would tell the two apart.
- **Test:** `tests/finds/balancer/test_blocked_control_port_empties_ecmp.py`.
