# Heirs with no IPv6 service reset no IPv6 client

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** 30 s after a forced removal, 10 of 10 IPv4 clients had been reset, and none of 10 IPv6 clients.
- **Cause,** by reading: A gate allowed its programs' IPv6 route lookups only if it held an IPv6 address.
- **Test:** `tests/finds/clients/test_heirs_without_ipv6_reset_nobody.py`.
- **Status:** Open. No fix has been tried.
