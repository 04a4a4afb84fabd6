# A restore while a balancer is down changes the ids of serving backends

- **Found by:** A model tester, on 1db4766, from what [merge_changes_an_id](merge_changes_an_id.md) left.
- **Promise:** B6, C1, K2.
- **How it showed:** Every disk was lost, and the fleet was founded again with one listed balancer down. Its backends were added in another order, and served 90 phones. After the restore, 30 and 34 of those got no answer, in two runs.
- **Cause:** While a balancer is silent, a newer backup gives the ids, since that balancer may be forwarding by them (`Batch::restore`). The phones' stamps name the store's.
- **Fix:** Open. Restoring before any backend is added avoids it.
- **Test:** `tests/finds/control/test_blind_restore_changes_ids.py`.
