# A firewall's rule on SYNs kept nobody out

- **Found by:** A model tester, on 0.4.0, and admitted earlier as KB49.
- **How it showed:** 20 of 20 banned phones were served, and 20 where a limit allowed 3.
- **Cause:** The firewall was shown no SYN, or one whose fate the gate ignored.
- **Fix:** On a host with any netfilter hook, a socket comes only of a SYN that the firewall passed. See [who-makes-the-socket.md](../who-makes-the-socket.md).
- **Test:** `tests/finds/handshake/test_firewall_syn_rule_bypassed.py`.
- **Cost:** A banned phone's `connect` still returns. It is then reset, or hears nothing.
