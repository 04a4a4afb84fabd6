# An address goes from under connected clients

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, N27.
- **How it showed:** Five minutes after a split, the old backend's calls to its own server hung, as did phones that had been unheard since their SYN.
- **Cause:** Only phones' sockets kept an address.
- **Fix:** The host's own calls keep it too, and so does any handshake that is older than the shutting of its last door. See [still-connected](../still-connected.md).
- **Test:** `tests/finds/own_calls/test_address_leaves_under_open_connections.py`.
- **Cost:** One unfinished handshake, or a flood, keeps an address for up to 35 minutes.
