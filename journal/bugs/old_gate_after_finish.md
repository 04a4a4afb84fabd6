# A 0.5.0 gate that joined a fleet in format 2 read as healthy

- **Found by:** A model tester, who added a spare backend after `hover upgrade finish`. The finish checks only members, so it needs no `--force`; an old image does the same.
- **How it showed:** The gate took no connection, but `hover status` counted it as serving. So a drain of all three other backends was accepted, and left nobody to take phones.
- **Cause:** A gate that cannot get the set finds nothing wrong with its server, and health went by its ailments alone.
- **Fix:** In format 2 a controller gives a 0.5.0 gate that does not accept the ailment `outdated`. Status, metrics, `--wait` and the guard of the last server all follow from that.
- **Considered:** Blaming any gate that stays behind the set. It would need seconds of patience, in which the drain would still pass.
- **What is left:** A 0.5.0 node that `--force` passed over goes on by its last set. Status shows its release, and a drain that it could defeat exits 1.
- **Test:** `tests/finds/operator/test_old_gate_after_finish.py`.
