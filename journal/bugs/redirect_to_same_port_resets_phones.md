# NAT that keeps the port resets every phone, and passes for healthy

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** H4, C1.
- **How it showed:** One of two backends had a REDIRECT rule with no new port, which is a usual way for a direct-return server to take the service's packets. It read as healthy and kept its share, and every IPv4 phone of that share was reset after `connect` had returned. DNAT to the host's own address did the same, and so did SNAT on the way in. A caller that passed no gate was served.
- **Cause:** The kernel makes its socket on the translated addresses, where the gate does not look. `take_probe_answer` (`src/bpf/gate/tcp/probe.hpp`) compares only the port of the half-open socket that answered.
- **Fix:** Both addresses and both ports are compared, so the backend reads as diverted and gets no phones.
- **Cost:** A backend that answers with the kernel's own cookies has no such socket to compare. Phones that came before the next probe are still reset.
- **Test:** `tests/finds/tcp/test_redirect_to_same_port_resets_phones.py`.
