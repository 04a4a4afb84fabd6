# Old addresses crowd out a new service's

- **Found by:** A model tester, on 0.6.0.
- **Promise:** N24, N27, H4.
- **How it showed:** A canary pool served 63 services in turn, and the next one's phones got no answer.
- **Cause:** The gate's table holds 128 addresses, and those that were waiting out their five minutes came first.
- **Fix:** When a door lacks a place, the gate takes a census at once, and the oldest address with no socket and no handshake gives way.
- **Test:** `tests/finds/own_calls/test_old_addresses_crowd_out_a_service.py`.
- **Cost:** An address that gives way does not wait for a moved socket, unless the host has no other. If all 128 are in use, the new door still waits.
