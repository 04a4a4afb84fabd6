# In a flood, a change let two backends answer

- **Found by:** A reading of [the copies of a SYN](../syn-copies.md).
- **How it showed:** 21 of 40 phones were answered twice after an undrain, among 40,000 fakes a second.
- **Cause:** The fakes used up the offers, and the rest were placed without one. With that mended 7 of 40 still were, since a gate did not recognise a SYN that the flood had pushed into its overflow.
- **Fix:** [Beyond the budget a moved SYN must come twice](../syn-copies.md#in-a-flood), and a gate looks in the overflow before it passes one on.
- **Test:** `test_a_copy_whose_slot_has_moved_in_a_flood_gets_no_second_answer` in `tests/finds/placement/test_syn_copies_meet_two_tables.py`.
- **Cost:** Above 2,000 moved SYNs a second at a balancer, fake or real, their clients wait 1 s.
