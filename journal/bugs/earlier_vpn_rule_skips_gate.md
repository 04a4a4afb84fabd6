# A VPN's routing rule takes replies round the gate

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, H4.
- **How it showed:** A backend with a firewall reached its phones by a TUN device, through a rule of priority 5270. Its open connections hung, and new phones connected and were never served, while it read as serving IPv4. At priority 20000 the same route worked. So did 5270 on a host with no firewall.
- **Cause:** The rule comes before the gate's, and `Wiring::tend_other_devices` guards only Ethernet devices. So a splice's replies leave with the host's own sequence numbers. See also [earlier_mark_rule_skips_gate.md](earlier_mark_rule_skips_gate.md).
- **Fix:** The gate keeps its rule ahead of the others, and its programs then follow the VPN's.
- **Test:** `tests/finds/host/test_earlier_vpn_rule_skips_gate.py`.
