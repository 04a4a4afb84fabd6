# A port's next phone cannot connect once a firewall has forgotten the last

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C10.
- **How it showed:** A backend's firewall dropped invalid packets. Phones vanished, and its entries for them ran out while the server kept their sockets. None of 8 new phones on the same ports connected in 20 s. All did while the entries lasted.
- **Cause:** `challenge_syn` (`src/bpf/gate/tcp/splice.hpp`) answers a SYN for an open socket without showing it to the host. The firewall so begins no entry, and drops the phone's RST, which alone would end the old socket.
- **Fix:** If the socket is still there 0.7 s after a challenge, the next SYN goes to the host, and the firewall then lets the RST pass. The SYNs of the following 0.7 s are the gate's again, since those are the ones that [race a RST](syn_beside_reset_misleads_firewall.md).
- **Cost:** Such a phone connects one repeat of its SYN later than it would with no gate. A SYN that is let through can still race a RST that took over 0.7 s.
- **Test:** `tests/finds/handshake/test_forgotten_socket_shuts_port.py`.
