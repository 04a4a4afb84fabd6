# A host with only link-local IPv6 never gets a shared address

- **Found by:** A model tester, in the first form of [the fix for a host's own calls](../own-calls.md). 0.6.0 did not have it.
- **Promise:** N24.
- **How it showed:** The backend never served the service's IPv6 address.
- **Cause:** The gate named the link-local address as the source of the host's own calls. Linux refused that route, and the address came after it.
- **Fix:** A link-local source is not named. Such a host serves the address, and cannot call its other ports.
- **Test:** `tests/finds/host/test_link_local_host_loses_ipv6.py`.
