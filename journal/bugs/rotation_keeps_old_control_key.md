# An interrupted rotation keeps the old control key

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** K4, S3.
- **How it showed:** `hover keys use` failed between its two files and was run again. It and `retire` reported success, and a balancer with the `node.toml` from before the rotation was then still heard. Without the interruption it was not.
- **Cause:** `rotate_keys` (`src/cli/keyring.cpp`) judges the step by `signing.toml` alone, and reverses the control keys only together with it. `retire` keeps the first control key, which is still the old one.
- **Fix:** It had just been [fixed from a lead](interrupted_keys_step.md): the two files are staged, and change together.
- **Test:** `tests/finds/channel/test_rotation_keeps_old_control_key.py`.
- **Cost:** None.
