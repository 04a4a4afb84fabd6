# A controller with an old disk waits for controllers that left long ago

- **Found by:** A model tester.
- **Promise:** P3.
- **How it showed:** Two controllers were replaced at new addresses, one at a time. The third later booted from an older disk, and did not rejoin. In a random run, a former controller with its old folder was listed again as a fleet grew from one to three. That needs all three, so the controllers were not all ready in the 80 s that the run waited.
- **Cause:** `Leavers` compares `fleet.toml` with the list on this controller's own disk, however old that is. `Replica::consider_founding` then enters no cluster until those leavers have answered, even if a peer holds a later term that was founded without them.
- **Fix:** A silent leaver is not waited for once a peer holds a later cluster's data, and that cluster's list lacked it. One that answers still hands over its copy.
- **Test:** `tests/finds/store/test_old_disk_waits_for_former_controllers.py`.
