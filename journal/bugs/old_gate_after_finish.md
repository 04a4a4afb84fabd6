# A 0.5.0 gate that joined a fleet in format 2 read as healthy

- **Found by:** A model tester, who added a spare backend after `hover upgrade finish`. The finish checks only members, so it needs no `--force`; an old image does the same.
- **How it showed:** The gate took no connection, but `hover status` counted it as serving. So a drain of all three other backends was accepted, and left nobody to take phones. A gate of this release with another fleet's set key did the same.
- **Cause:** A gate that cannot get the set finds nothing wrong with its server, and health went by its ailments alone.
- **Fix:** A gate that answers, but after 4 s has not taken the set that makes it active, gets the ailment `outdated`. Status, metrics, `--wait` and the guard of the last server all follow from that.
- **What failed:** The first fix went by the gate's release, and missed the wrong key.
- **What is left:** In those 4 s it still counts as serving. A 0.5.0 node that `--force` passed over goes on by its last set. Status shows its release, and a drain that it could defeat exits 1.
- **Test:** `tests/finds/upgrade/test_old_gate_after_finish.py`.
