# An undrain and a rehash let two backends answer a SYN that was passed on

- **Found by:** A model tester, on 0.6.1 before its release. Seed 42004 of `services_check.py` gave the lead.
- **How it showed:** A backend at its cap passed on the SYNs of phones with a round trip of 2.8 s, behind a Linux NAT. Another backend was undrained, and the router changed its seed. 11 to 19 of 200 phones broke after `connect`.
- **Cause:** By reading: only the slot's former gate knows that the SYN was passed on. Once the change has spread, `may_have_answered` offers a copy there only if that gate claims the bucket, and a gate that has only bounced a SYN claims nothing.
- **Test:** `tests/finds/placement/test_moved_slot_forgets_passed_syns.py`.
- **Fix:** The table's first choice claims the bucket of a SYN that it passes on, for whatever reason. Our first fix offered regardless of claims, but only in fleets with caps or balancing by load. A full queue then still had 4 of 40 phones answered twice.
- **Cost:** A few more claims in a quiet fleet.
- **More tests:** `test_a_copy_of_a_syn_that_a_full_queue_passed_on_gets_no_second_answer_after_a_change` in `tests/finds/placement/test_syn_copies_meet_two_tables.py`.
