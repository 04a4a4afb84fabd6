# A host's new IPv6 address breaks its calls for a moment

- **Found by:** A model tester. It takes no fault, only a split that gives a pool 0%.
- **How it showed:** Over 15 splits, 10 to 12 of a container's 150 open calls were reset. And 11 to 583 of the host's 9,000 new calls reached its own server.
- **Cause:** Linux makes two routes for a new IPv6 address, which were in force until the gate had mended them. By the one in the main table a container's packet left by another device, and masquerading then forgot the call. The one in the local table gives new calls the service's address as their source.
- **Fix:** The address is added with `IFA_F_NOPREFIXROUTE`, so the first route is never made.
- **Status:** The host's own new calls are still open. No fix has been tried for them.
- **Test:** `tests/finds/gate/test_new_ipv6_address_breaks_calls.py`, whose second test is marked.
