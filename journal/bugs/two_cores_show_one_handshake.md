# A firewall resets a phone whose handshake two cores show it

- **Found by:** A model tester, on 7e18cb0, in a run of quick calls from reused ports.
- **Promise:** C1, C10.
- **How it showed:** The backends' firewall admitted SYNs and established connections, and ended with `reject with tcp reset`. Nothing was lost. About one in 1,000 phones without timestamps that called from a port they had used before connected and was reset, with first messages of 200 bytes too. None of 14,800 was from new ports, none of 14,000 with timestamps, none of 12,000 without the firewall, and none of 35,000 on plain Linux.
- **Cause:** `open_socket` (`src/packet/gate/tcp/judge.hpp`) shows the handshake before it takes the turn, so each core that has a segment shows its own SYN and SYN-ACK. A trace of three resets showed two SYNs at once, one SYN-ACK, and then the phone's segment, which the firewall rejected as new or invalid. By reading, that core's SYN lost the race to make the conntrack entry, and its SYN-ACK came before the entry was there. A reused port matters because its first segments wait for a lookup, and so reach the backend on another core than those that follow. A card that keeps a flow on one queue will see it less often.
- **Fix:** No handshake is shown to conntrack any more. The core that has the turn plays a real one to the kernel. See [who-makes-the-socket.md](../who-makes-the-socket.md).
- **Test:** `tests/finds/handshake/test_two_cores_show_one_handshake.py`.
