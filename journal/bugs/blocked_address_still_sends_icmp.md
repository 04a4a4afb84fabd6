# A blocked address could still send ICMP errors

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A "too big" from a blocked address reached the server, and shrank its segments.
- **Cause:** `parse_too_big` puts the quoted address in the sender's place before blocks are applied.
- **Fix:** Both engines screen the sender too.
- **Test:** `tests/finds/floods/test_blocked_address_still_sends_icmp.py`.
- **Cost:** A block of a transit router's address now drops its errors about other clients, as a firewall's would. Lists of unroutable prefixes can do that.
