# A host that gains a service's address resets its own calls to it

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, N27.
- **How it showed:** A backend had 20 connections to another pool's service. A split that gave its pool 0%, or a new service at that address, reset all 20.
- **Cause:** Once the address was local, the connections' packets went to the loopback and found no socket.
- **Fix:** The loopback's filter sends on a segment whose other end is not on the host, and the gate takes the replies back that way. See [own-calls](../own-calls.md).
- **Test:** `tests/finds/own_calls/test_new_address_resets_hosts_own_calls.py`.
