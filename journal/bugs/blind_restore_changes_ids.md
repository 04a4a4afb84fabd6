# A restore while a balancer is down changes the ids of serving backends

- **Found by:** A model tester, on 1db4766, from what [merge_changes_an_id](merge_changes_an_id.md) left.
- **Promise:** B6, C1, K2.
- **How it showed:** Every disk was lost, and the fleet was founded again with one listed balancer down. Its backends were added in another order, and served 90 phones. After the restore, 30 and 34 of those got no answer, in two runs.
- **Cause:** While a balancer was silent, a newer backup gave all the ids, since that balancer may be forwarding by them (`Batch::restore`). The phones' stamps name the store's.
- **Fix:** A stamp has the id that its gate holds, whatever a balancer does. So a member keeps the store's id if the controller has seen its gate accept under that entry (`GateWatch::ids_in_use`). The others get the backup's, which spares a gate that is cut off with the silent balancer.
- **Why not any gate that holds the set, or has connections:** One that has lost only its disk keeps its former id and phones, and accepts nothing until the set has caught up. The backup's id is the right one for it.
- **What that left:** The evidence is in the memory of the controller that takes the restore. If that has not heard a gate accept since it started, the backup gives that id: a model tester drained two of three backends, restarted the controllers and restored, and 25 of 90 phones hung. Where two histories gave one id to two backends, the one that was seen to accept keeps it.
- **Second fix:** In format 2 the id that was given last holds, and [a gate keeps the one that its connections carry](../records-and-their-join.md#one-id-for-two-gates). The tester's case is now in the test.
- **Test:** `tests/finds/store/test_blind_restore_changes_ids.py`, and both sides of the rule in `tests/unit/control_gate_history_test.cpp`.
