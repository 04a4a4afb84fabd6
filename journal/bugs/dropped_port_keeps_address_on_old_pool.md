# A dropped port keeps a service's address on its former pool

- **Found by:** A model tester, on 0.6.0.
- **Promise:** N25, N27.
- **How it showed:** A service dropped a port and then moved to another pool. After 350 s, 10 of 10 calls from a former backend still reached that host's own server.
- **Cause:** `Tenancy` counted the splits of closed listeners, which no later split changes.
- **Fix:** A host needs an address only for its open doors. Sockets and handshakes keep it for as long as they last.
- **Test:** `tests/finds/own_calls/test_dropped_port_keeps_address_on_old_pool.py`.
