# A firewall's reverse-path rule drops every new phone

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend had the rule that firewalld installs for IPv6 by default: `fib saddr . mark . iif oif missing drop`. Every IPv6 phone connected and was never accepted. With the rule for both families no phone was, while a caller that passed no gate was served. `hover status` said that a firewall drops SYNs, and no page names the rule.
- **Cause:** The rule asks for the route from the service's address, as if the host were sending. The gate's routing rule matches that, and leads into `hover0`, which is not the device that the packet came by. The gate knows of this only for the `rp_filter` sysctl.
- **Fix:** For IPv6 the gate's rule asks for a source port, which the firewall's question lacks. It no longer says `iif lo`: with that, Linux routes a packet again without its ports once a firewall has marked it. No rule can name port 65535, so a service on that port keeps the old rule.
- **What failed:** The same rule for IPv4 broke path MTU discovery, in every run. There Linux files a path's MTU under the route that it finds with no ports, so that question and the firewall's look alike.
- **What lost:** The rule accepts any next hop of a route, and a resilient group with one bucket can name the fleet's device without using it. In a bare namespace such a route chose the first device, and the second once that was down. It was not built: every IPv4 reply would hang on next-hop objects, which a network manager may remove as foreign.
- **Cost:** The host reads the ports of each IPv6 packet that it routes.
- **Test:** `tests/finds/host/test_reverse_path_rule_drops_phones.py`.
- **Fix for IPv4:** [A decoy route](../reverse-path.md) that only the firewall's question sees.
