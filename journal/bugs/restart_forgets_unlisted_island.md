# A restarted controller forgot an unlisted balancer's island

- **Found by:** A model tester, on 7b6e00d.
- **How it showed:** As [restart_forgets_island](restart_forgets_island.md), with a balancer that `fleet.toml` does not list. The drain exited 0, and the backend took 17 of 60 new phones. Without the restart it exits 1.
- **Cause:** `NodeWatch::known_to_run` and `note_running` keep only listed balancers.
- **Fix:** The recollection holds unlisted balancers too. They are forgotten after ten minutes of silence, as they are without a restart, since nothing else says that one has been retired.
- **Test:** `tests/finds/drain/test_restart_forgets_unlisted_island.py`.
