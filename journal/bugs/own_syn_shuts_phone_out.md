# The gate's own SYN shuts a phone out behind a stateful firewall

- **Found by:** A model tester, on 7e18cb0, in a run of quick calls from reused ports.
- **Promise:** C1, C10.
- **How it showed:** The backends had `tcp_rfc1337=1` and one rule, `ct state invalid drop`. Nothing was lost. Of phones without timestamps that called from a port in TIME_WAIT and wrote 12 KB, about one in 100 connected and then heard nothing for over 100 s. None of 18,000 did so without RFC 1337, none of 19,000 without the rule, none of 14,600 with timestamps, and none on plain Linux.
- **Cause:** `end_remnant` (`src/packet/gate/tcp/judge.hpp`) ends the TIME_WAIT with a SYN, and the half-open socket that this leaves with a RST. Both pass the firewall. For a hung phone `ss` shows that half-open socket, which goes on sending its own SYN-ACK, and the firewall counts invalid packets. The rest is by reading: a first flight's segments take these steps on several cores at once, so one shows the real handshake while another's SYN makes the socket. Conntrack then follows the real numbers and drops every later RST, and the gate opens nothing until the half-open socket expires.
- **Fix:** A core takes the turn to open before it touches a remnant, so one alone ends it. A half-open socket that survives a RST is sent its own SYN again, which brings conntrack back to it. That alone, tried first, left one hang in 7,000. See [who-makes-the-socket.md](../who-makes-the-socket.md).
- **Cost:** A connection that meets a remnant gets no round trip from its handshake.
- **Test:** `tests/finds/handshake/test_own_syn_shuts_phone_out.py`.
