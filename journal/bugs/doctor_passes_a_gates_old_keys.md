# `doctor` passes a gate that runs on retired keys

- **Found by:** A model tester, by reading `doctor` against the changelog.
- **Promise:** A15.
- **How it showed:** One gate got each step's files of a rotation, and no reload. The fleet called it silent. `hover doctor` there found no fault, and said "other nodes' keys: they fit this host's".
- **Cause:** `Doctor::examine_node` leaves out the check of the process for a gate, and only that check compares the running keys with `node.toml`.
- **What failed:** The fix for [the same bug in any role](doctor_passes_unloaded_keys.md) missed gates. Its test leaves a controller unreloaded too, and takes the gate's complaint about that controller for the fault that it wants.
- **Fix:** The check of the process runs for every role.
- **Test:** `tests/finds/cli/test_doctor_passes_a_gates_old_keys.py`.
