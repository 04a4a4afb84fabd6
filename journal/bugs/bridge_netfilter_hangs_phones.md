# A bridge with netfilter hung every phone

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With `br_netfilter` and a firewall that lets only SYNs open, a backend's phones connected and heard nothing.
- **Cause:** The bridge had tracked the tunnel's datagram, and the unwrapped packet kept that entry.
- **Fix:** A datagram that is tracked already is redirected into its own device once, which clears that. The handshake is spliced. See [who-makes-the-socket.md](../who-makes-the-socket.md).
- **Test:** `tests/finds/host/test_bridge_netfilter_hangs_phones.py`.
- **Cost:** One more pass through the device for each packet, on such hosts only.
