# A SYN that raced a RST left a firewall dropping the port's next phone

- **Found by:** A model tester, in a record with stateful firewalls on the backends and quickly reused ports: one connected phone in about 22,000 waited 57 s, to the end of the run.
- **How it showed:** With a RST and copies of the next phone's SYN sent at once, 17 and 18 of 40 ports were left with a conntrack entry in `SYN_SENT`, and none when the RST came first. A later phone on such a port connected and was not accepted. The entry lasts 120 s.
- **Cause:** `answer_syn` hands a SYN to the open socket, for its challenge. If a RST ends that socket on another core meanwhile, conntrack begins a new entry for the SYN, and nothing answers it. A splice whose first number is lower does not replace that entry, so its last ACK is invalid at every try. The race is a natural one: Linux repeats its SYN about 10 ms after it answers the challenge, and that RST waits for a lookup.
- **Fix:** On a host with netfilter hooks the gate sends the challenge itself (`challenge_syn`), so a firewall sees no SYN for an open socket, unless that [outlives the challenge](forgotten_socket_shuts_port.md).
- **Cost:** That challenge has no timestamp, and is counted among the gate's answers.
- **Test:** `tests/finds/handshake/test_syn_beside_reset_misleads_firewall.py`.
