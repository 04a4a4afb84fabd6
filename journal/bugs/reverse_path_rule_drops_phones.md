# A firewall's reverse-path rule drops every new phone

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend had the rule that firewalld installs for IPv6 by default: `fib saddr . mark . iif oif missing drop`. Every IPv6 phone connected and was never accepted. With the rule for both families no phone was, while a caller that passed no gate was served. `hover status` said that a firewall drops SYNs, and no page names the rule.
- **Cause:** The rule asks for the route from the service's address, as if the host were sending. The gate's routing rule matches that, and leads into `hover0`, which is not the device that the packet came by. The gate knows of this only for the `rp_filter` sysctl.
- **Test:** `tests/finds/clients/test_reverse_path_rule_drops_phones.py`.
- **Status:** Open. The firewall's question has no ports, so a routing rule that asks for a source port might miss it. That has not been tried.
