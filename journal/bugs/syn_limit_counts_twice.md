# A firewall's limit on SYNs admits half as many phones as it says

- **Found by:** A model tester, on 12e1dfc, by reading the steps of a splice.
- **Promise:** C1, C10.
- **How it showed:** The firewall allowed a burst of 10 SYNs. Of 8 phones, 5 were served. The other 3 connected, and then hung if the rule dropped, or were reset if it rejected. All of 8 callers that passed the same rule but no gate were served. If only the second copy was rejected, the phone was served, and reset after 12 s of silence, since conntrack had seen that RST.
- **Cause:** `go_on_splicing` (`src/packet/gate/splice.hpp`) plays the SYN a second time, so that the kernel does not time the gate's handshake. A rule that meters SYNs by their flags counts both. One that comes after `ct state established accept` does not see the second.
- **Tried:** No other way was found to keep the sample from the kernel, which takes it unless the request has been answered twice. Without the second SYN, BBR would take 20 µs for every such phone's least round trip. The manual says to put such a limit after the rule for established connections, or to double it.
- **Why it stays:** `tcp_synack_rtt_meas` skips only a request that was answered again. That takes a bare SYN, which any such rule counts, or the kernel's own timer, which would delay each phone by 1 s. Holding the last ACK for the phone's real round trip would add one to every spliced handshake.
- **Mended in part:** A rule that rejected only the second SYN left a served connection that conntrack had closed, and a strict firewall reset it 12 s later. That phone is now refused at once, before any byte is read (`GateSplice.APhoneWhoseSecondSynIsRejectedGetsNoSocketThatTheFirewallHasForgotten`).
- **Test:** `tests/finds/clients/test_syn_limit_counts_twice.py`.
- **Status:** Open.
