# Adding an IPv6 address withdrew every balancer

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** On balancers that did not forward IPv6, 30 of 30 IPv4 phones hung, and a stopped balancer could not start again.
- **Cause:** One fault stood for both families, and at the start it ended the process.
- **Fix:** Faults are found by family, none of forwarding ends the process, and a balancer yields only to sound peers. See [When to withdraw](../when-to-withdraw.md).
- **Test:** `tests/finds/withdrawal/test_ipv6_address_withdraws_all.py`.
- **Cost:** While most balancers cannot carry a family, they stay in its ECMP group too.
