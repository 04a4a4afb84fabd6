# A firewall reset phones whose first message outran the host's window

- **Found by:** A model tester, trying the splice before its release.
- **How it showed:** With `SO_RCVBUF` of 4,096 and a firewall that ends in `reject with tcp reset`, 20 of 20 phones with a first message of 12 KB were reset.
- **Cause:** The gate promised 64 KB, and conntrack had seen the host's own narrow window, so later segments were invalid to it.
- **Fix:** A SYN-ACK offers no more than the host's answer to the probe did. A spliced segment that still starts beyond the host's window is replaced by its bare ACK.
- **Test:** `tests/finds/handshake/test_first_flight_outruns_firewall.py`, and `GateSplice.AFirewallSeesNoSegmentBeyondTheHostsWindow`.
- **Cost:** None that was measured.
