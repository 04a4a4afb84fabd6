# Heirs with no IPv6 service reset no IPv6 client

- **Found by:** A model tester.
- **How it showed:** 30 s after a forced removal, 10 of 10 IPv4 clients had been reset, and none of 10 IPv6 clients.
- **Cause:** A gate allowed its programs' IPv6 route lookups only if it held an IPv6 address.
- **Fix:** It always allows them, unless the kernel has no IPv6.
- **What is left:** An heir whose host has no IPv6 route still cannot send those resets.
- **Cost:** None.
- **Test:** `tests/finds/resets/test_heirs_without_ipv6_reset_nobody.py`.
