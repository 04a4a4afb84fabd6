# A gate that fetched late passed for a lost history

- **Found by:** A model tester, on 27769f6.
- **How it showed:** A gate was paused while it was undrained and another backend was drained. The controllers then committed a forced restore under a new epoch, though no disk was lost. Starting a stopped gate did the same, and so did upgrading one from 0.3.0. Phones and deadlines were not disturbed.
- **Cause:** `GateWatch::check_history` expects `applied` to be the counter of the last change that concerns the gate. Gates report the counter of the set that they hold, which is later if any other change came before the fetch.
- **Fix:** No answer of a gate opens an epoch. It is only asked for its set, which it gives only if that is newer.
- **Test:** `tests/finds/store/test_late_gate_passes_for_a_fork.py`.
