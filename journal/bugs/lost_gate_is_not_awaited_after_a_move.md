# A lost gate was not awaited if it had changed pool, or its slots had moved twice

- **Found by:** A model tester, in [a fix](forced_removal_lets_two_backends_answer.md) before it was released.
- **How it showed:** Two backends answered 4 to 17 of 40 phones.
- **Cause:** The search for a lost gate read a slot's marks by narrower rules than the search for offers.
- **Fix:** Both read both marks, and accept a gate that has just changed pool.
- **Test:** `tests/finds/placement/test_lost_gate_is_not_awaited_after_a_move.py`.
- **Cost:** None.
