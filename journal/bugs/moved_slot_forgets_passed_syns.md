# An undrain and a rehash let two backends answer a SYN that was passed on

- **Found by:** A model tester, on 0.6.1 before its release. Seed 42004 of `services_check.py` gave the lead.
- **How it showed:** A backend at its cap passed on the SYNs of phones with a round trip of 2.8 s, behind a Linux NAT. Another backend was undrained, and the router changed its seed. 11 to 19 of 200 phones broke after `connect`.
- **Cause:** By reading: only the slot's former gate knows that the SYN was passed on. Once the change has spread, `may_have_answered` offers a copy there only if that gate claims the bucket, and a gate that has only bounced a SYN claims nothing.
- **Test:** `tests/finds/record/test_moved_slot_forgets_passed_syns.py`.
- **Fix:** In a fleet that has a cap or balances by load, a former gate is offered its slots' SYNs for all 8 s after a change, whatever it claims.
- **Cost:** More bounces in such a fleet while it is quiet. A busy one claims every bucket anyway.
- **Status:** By reading, open in other fleets for a SYN that a gate passed on for its share's sake or for a full queue. That has no test.
