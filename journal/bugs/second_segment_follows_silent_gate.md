# A reused port's first flight follows a silent gate's entry

- **Found by:** A model tester, on 0.5.0: three of 27 records had one stray each.
- **How it showed:** A phone without timestamps dialled again from its port while its last backend's gate was silent, and sent two messages at once. The second went to the old backend's host, which bounced it.
- **Cause:** As in [near_cookie_follows_silent_gate](near_cookie_follows_silent_gate.md), with no change of balancer: the second segment outran the first one's lookup.
- **Fix:** The same. A balancer that sees the new SYN also stops following the old entry without a lookup. See [Loose entries](../loose-entries.md).
- **Test:** `tests/finds/lookups/test_second_segment_follows_silent_gate.py`.
