# `doctor` passes a node that runs on retired keys

- **Found by:** A model tester, by interrupting a rotation between the copy and the reload.
- **Promise:** A15.
- **How it showed:** A gate got each step's files and no reload. The fleet called it silent and sent it no phones, and its log said nothing. `hover doctor` there exited 0, with "a phone would be served on every port" and "other nodes' keys: they fit this host's". No other host's `doctor` looks at gates. A controller passed too, while its `hover status` showed every other node down. A balancer failed, but was told to mend BIRD.
- **Cause:** `Doctor::shared_keys` compares the peers with the host's file. `Doctor::own_metrics` compares the running process with that file only for the flow key.
- **Fix:** The check of the process compares the keys that it signs with and accepts too, and advises `systemctl reload`.
- **Test:** `tests/finds/cli/test_doctor_passes_unloaded_keys.py`.
