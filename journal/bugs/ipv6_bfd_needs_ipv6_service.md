# Threads answered IPv6 BFD only for an IPv6 service

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** A router with IPv6 next hops got no balancer.
- **Cause:** The listener depended on the service's families.
- **Fix:** It listens wherever the kernel has IPv6.
- **Test:** `tests/finds/withdrawal/test_ipv6_bfd_needs_ipv6_service.py`.
