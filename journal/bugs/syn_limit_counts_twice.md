# A firewall's limit on SYNs admits half as many phones as it says

- **Found by:** A model tester, on 12e1dfc, by reading the steps of a splice.
- **Promise:** C1, C10.
- **How it showed:** The firewall allowed a burst of 10 SYNs. Of 8 phones, 5 were served. The other 3 connected, and then hung if the rule dropped, or were reset if it rejected. All of 8 callers that passed the same rule but no gate were served. If only the second copy was rejected, the phone was served, and reset after 12 s of silence, since conntrack had seen that RST.
- **Cause:** `go_on_splicing` (`src/packet/gate/tcp/splice.hpp`) plays the SYN a second time, so that the kernel does not time the gate's handshake. A rule that meters SYNs by their flags counts both. One that comes after `ct state established accept` does not see the second.
- **Fix:** The SYN is played once if the firewall's rules hold a limit that a second one could reach. [second-syn](../second-syn.md) has the options, and what this costs.
- **Test:** `tests/finds/handshake/test_syn_limit_counts_twice.py`.
