# A blocked address can still send ICMP errors

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A "too big" from a blocked address reached the server, and shrank its segments.
- **Cause,** by reading: `parse_too_big` puts the quoted address in the sender's place before blocks are applied.
- **Test:** `tests/finds/balancer/test_blocked_address_still_sends_icmp.py`.
- **Status:** Open. No fix has been tried.
