# Adding an IPv6 address stopped IPv4

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** On backends with IPv6 off, 0 of 30 IPv4 phones connected after `hover settings --ipv6`.
- **Cause:** Being wired was one flag for the whole gate.
- **Fix:** A gate is wired, ails and bounces SYNs by family. See [gate-outlives-its-host.md](../gate-outlives-its-host.md).
- **Test:** `tests/finds/host/test_adding_ipv6_stops_ipv4.py`.
- **Cost:** A SYN costs one more array lookup.
