# An address that no host can have stopped the service

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After `hover settings --ipv6 ::1`, or `ff02::1`, 0 of 6 IPv4 phones got in.
- **Cause:** Nothing of an IPv6 address was checked, and a gate that could not add it stopped both families.
- **Fix:** Loopback, link-local, multicast and unspecified addresses are refused, in the API and in `fleet.toml`. So is a controller's, balancer's or router's, for the service and for a backend, whether it is listed or learnt. The gate's half is [adding_ipv6_stops_ipv4](adding_ipv6_stops_ipv4.md).
- **Test:** `tests/finds/changes/test_impossible_address_stops_service.py`.
- **Cost:** None.
