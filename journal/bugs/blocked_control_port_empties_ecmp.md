# Blocking UDP 6081 on every balancer withdrew them all

- **Found by:** A model tester, from [a lead](leads-balancer.md#from-measurements).
- **How it showed:** With that rule on all three balancers, ECMP was empty and 30 of 30 stamped connections hung. With it on one, all were answered.
- **Cause:** Each hears nobody, as it would if it alone were cut off.
- **Fix:** After 0.4 s of silence a balancer sends `Deaf` to its peers' data ports, and they greet it on its own. It leaves only if it hears nobody there either, or hears one that gets traffic and is not deaf.
  Nobody yields to a deaf balancer. A `Hello` goes to the port that the stranger's datagram came to, so restarted balancers find each other too.
- **Considered:** Counting any message on the data port as company. A single deaf balancer would then stay for 4 s instead of 1.2.
- **Cost:** None while the control port works.
- **What is left:** Deaf balancers make no lookups and fetch no set. One whose peers are all down, or of an earlier release, still leaves.
- **Test:** `tests/finds/withdrawal/test_blocked_control_port_empties_ecmp.py`, and `Withdrawal.*`.
