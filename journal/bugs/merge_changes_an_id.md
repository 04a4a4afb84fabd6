# A merge changes a backend's id, and its stamped phones hang

- **Found by:** A model tester, on bd467ff.
- **Promise:** B6, C1, K2.
- **How it showed:** The set returned from a balancer that had missed an `apply` and an `add`, while the new backend's gate was down. The backup was restored first. That backend came back with id 18 where it had had 19, and 18 of its 31 phones got no answer. After a new founding, a restore gave serving backends the backup's ids, and 44 of 90 phones hung. In longer runs of that, none had recovered after three tries of 6 s and a restart of the balancers.
- **Cause:** `admit_others` (`src/control/merge.cpp`) gives a backend the first free id even if its own is free, so any note in the lost history shifts it. A newer backup gives all the ids, though the connections are the store's. The gate takes the new id (`src/gate/gate.cpp`) while its phones hold stamps with the old one.
- **Fix:** A backend that a merge brings in keeps its id unless another backend has it, and a note gives way. If every listed balancer has been heard, the store's members keep theirs against a newer backup (`keep_ids`).
- **What that left:** Two histories may have given one id to two backends, and one of them must change it. While a balancer is silent, only members that [were seen to accept](blind_restore_changes_ids.md) keep theirs against a newer backup.
- **Second fix:** In format 2 [both gates keep the id](../records-and-their-join.md#one-id-for-two-gates), and lookups place its packets.
- **Test:** `tests/finds/store/test_merge_changes_an_id.py` and `test_one_id_for_two_gates.py`.
