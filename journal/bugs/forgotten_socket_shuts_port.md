# A port's next phone cannot connect once a firewall has forgotten the last

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C10.
- **How it showed:** A backend's firewall dropped invalid packets. Phones vanished, and its entries for them ran out while the server kept their sockets. None of 8 new phones on the same ports connected in 20 s. All did while the entries lasted.
- **Cause:** `challenge_syn` (`src/daemon/gate/bpf_splice.hpp`) answers a SYN for an open socket without showing it to the host. The firewall so begins no entry, and drops the phone's RST, which alone would end the old socket.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/test_forgotten_socket_shuts_port.py`.
