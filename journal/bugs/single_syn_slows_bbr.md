# Behind a firewall, TCP takes the gate's handshake for the phone's round trip

- **Found by:** The author of the fix for [syn_limit_counts_twice](syn_limit_counts_twice.md), for BBR. A model tester found the cost on a path that reorders.
- **Promise:** C10.
- **How it showed:** At a round trip of 100 ms, 8 MB took 13 s with BBR, and under 2 s on 0.5.0. With CUBIC and one segment in 50 a little late, 2 MB took 17 s, and 1 s on 0.5.0.
- **Cause:** A splice played its SYN once behind any firewall, so the kernel timed that handshake.
- **Fix:** The gate reads the firewall's rules, and plays the SYN twice unless the second could reach a limit. See [second-syn](../second-syn.md).
- **Test:** `tests/finds/tcp/test_single_syn_slows_bbr.py`.
- **Status:** Open where a limit comes before the rule for established connections, or the host has rules that the gate does not read, as in `iptables-legacy`. It costs time and gives no wrong answer. Linux skips the sample only for a second SYN, which that limit would count.
- **What failed:** [Letting the host answer the phone's own SYN](firewall_refuses_after_connect.md) gives it the true round trip, but lets fakes spend that same limit. We did not time a download with it.
