# A wait for a backend whose disk is full never ends

- **Found by:** A model tester, on 0.6.0.
- **Promise:** D6, D7.
- **How it showed:** `hover backend remove --deadline-s 1 --wait` still ran 24 s past the deadline, with no connection left. It said only "gates yet to confirm the drain: 1", and the backend's health was `up`.
- **Cause:** A gate [confirms a drain only once it is on disk](drain_not_written_down.md), and tells nobody why it has not. `GateWatch::judge` ends a removal only if the gate has confirmed or is silent, and `wait_until_empty` gives up only on silence.
- **Test:** `tests/finds/drain/test_full_disk_never_ends_a_removal.py`.
- **Fix:** The wait fails, and names the disk, once all that is left for 15 s are gates that answer but do not confirm. That needs no new message, so it works with older gates too. The removal itself still ends only when the disk is mended or the gate is stopped.
