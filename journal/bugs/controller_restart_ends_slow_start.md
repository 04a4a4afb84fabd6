# A controller's restart ended a slow start

- **Found by:** A model tester.
- **How it showed:** 30 s into a slow start of 600 s, a backend got about 500 of 2,000 clients, and not 45.
- **Cause:** Only the controller's memory held the start.
- **Fix:** [The gate reports it](controllers_blip_starts_slow_start.md).
- **Cost:** None.
- **Test:** `tests/finds/placement/test_controller_restart_ends_slow_start.py`.
