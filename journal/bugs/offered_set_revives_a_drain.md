# A returning gate's set revives another backend's drain

- **Found by:** A model tester, on 5360373, by reading the fix of [returning_gate_is_overruled](returning_gate_is_overruled.md).
- **Promise:** B7, B11, C1.
- **How it showed:** Two backends were drained, and one was undrained. The controllers lost their disks, and the set returned from a balancer that had missed both requests. Both gates were down for the recovery. The undrained one returned and served 24 phones. Then the other returned, both backends were drained, and the 24 were reset at the deadline.
- **Cause:** A gate fetches only the changes that concern it, so its set is current for its own entry alone. `Batch::has_lost_request` looks at that entry, but `Batch::restore` merges them all. The gate that had the undrain offered nothing, since the recovered set had its backend active too.
- **Fix:** The offer was taken out, so the bug that it cured is open again.
- **Test:** `tests/finds/drain/test_offered_set_revives_a_drain.py`.
