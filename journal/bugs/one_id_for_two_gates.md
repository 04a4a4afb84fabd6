# Two histories give one id to two serving backends, and one's phones hang

- **Found by:** A model, from what [merge_changes_an_id](merge_changes_an_id.md) left.
- **Promise:** B6, B7, C1, K2.
- **How it showed:** A backend was added and took phones, and the store lost that. The recovered store gave its id to another, and then the first gate returned. With a gate that takes its new id at once, 12 of 120 phones got no answer.
- **Cause:** A join must give one of the two another id, and its phones hold stamps with the old one.
- **Fix:** [The gate keeps its id](../records-and-their-join.md#one-id-for-two-gates) while it has connections, and balancers place its packets by lookup.
- **What is left:** A balancer that starts while that gate's process is down does not learn of the kept id.
- **Test:** `tests/finds/store/test_one_id_for_two_gates.py`, and `tests/unit/fleet_histories_test.cpp`.
