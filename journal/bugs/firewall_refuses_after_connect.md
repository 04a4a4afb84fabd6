# A client connects before the backend's firewall refuses it

- **Found by:** Reading. It was a stated exception in 0.6.0.
- **Promise:** C1.
- **How it showed:** A backend's firewall dropped one client's SYNs. That client's `connect` returned all the same. At the backend's own address it timed out.
- **Cause:** The gate answers a SYN with a cookie, and the firewall sees a handshake only once the client has finished its own.
- **Test:** `tests/finds/gate/test_firewall_refuses_after_connect.py`.
- **Status:** Open, and no fix has been built. The gate would have to show the firewall each SYN before it answers. Fakes would then fill the firewall's table and spend its limits, so a small flood would shut the service. That could be kept to times without a flood, at the price of a second kind of handshake.
