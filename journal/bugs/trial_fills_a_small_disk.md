# The trial of etcd keeps the room that the real member needs

- **Found by:** A model tester, on 0.6.0.
- **Promise:** P3, and the manual's "the controller joins the others once that runs".
- **How it showed:** A controller started on a full disk, and then 100 MB were freed. That is enough for a controller that never had a trial. This one never came back, even after a restart. It made the others found three more clusters in 20 s, and a change took up to 3 s during each.
- **Cause:** `ReplicaHost::launch` removes only the folder that it is about to use. `etcd/trial` keeps its 62 MB, so the real member cannot reserve its log. The next trial passes in the room of the last, and the controller founds again.
- **Test:** `tests/finds/store/test_trial_fills_a_small_disk.py`.
- **Fix:** Each launch on no files removes both folders.
