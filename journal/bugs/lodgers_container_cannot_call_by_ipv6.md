# A container cannot call by IPv6 from a host with a balancer and a draining backend

- **Found by:** A model tester, in [the fix for a host's own calls](../own-calls.md).
- **Promise:** N18, and [calls from a backend](../../docs/services.md#calls-from-a-backend).
- **How it showed:** All 10 of a masqueraded container's IPv6 calls hung while its host's backend drained. They had worked before the host had a gate, and IPv4 calls still did.
- **Cause:** On a balancer's host the call is routed into `hover-in`, which has no global address. Masquerading then picks the called address as the source. `use_oif_addrs_only` on that device does not help.
- **What helps:** A rule that names the source, as `snat to ADDRESS` does.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open, and no fix has been built.
- **Test:** `tests/finds/own_calls/test_lodgers_container_cannot_call_by_ipv6.py`.
