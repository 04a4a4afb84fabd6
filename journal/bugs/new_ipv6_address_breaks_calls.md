# A host's new IPv6 address breaks its calls for a moment

- **Found by:** A model tester. It takes no fault, only a split that gives a pool 0%.
- **How it showed:** Over 15 splits, 10 to 12 of a container's 150 open calls were reset. And 11 to 583 of the host's 9,000 new calls reached its own server.
- **Cause:** Linux makes two routes for a new IPv6 address, which were in force until the gate had mended them. By the one in the main table a container's packet left by another device, and masquerading then forgot the call. The one in the local table gives new calls the service's address as their source.
- **Fix:** The address is added with `IFA_F_NOPREFIXROUTE`, so the first route is never made. The second has metric 0, which no other may have. But a route for certain sources comes first whatever its metric, so two of those cover the address from before it is added until the kernel's route is deleted.
- **Why two, and not for good:** A route for some sources hides the address from all others, and a prefix of length 0 does not count as one. Two cannot be changed at once, so they are only there while the address is new.
- **A trap, found by reasoning about the kernel:** Where no such route exists, a request to remove one removes the plain route with that metric. So they have a metric of their own.
- **Not built:** Dropping a SYN with the service's address as its source. The socket keeps that source, so the call would hang.
- **Status:** Open on a kernel without `CONFIG_IPV6_SUBTREES`. Debian's have it.
- **Test:** `tests/finds/own_calls/test_new_ipv6_address_breaks_calls.py`. Without the cover, 935 of 8,950 new calls reached the wrong pool on a busy machine.
