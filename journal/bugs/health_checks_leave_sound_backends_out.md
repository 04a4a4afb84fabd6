# Health checks and a scale-out left the old backends out

- **Found by:** A model tester.
- **How it showed:** Under `--balance connections`, two backends became four. Every client was served, and both old ones were shut as `hanging_up`.
- **Cause:** They were behind by design, and [health checks counted as hang-ups](health_checks_fail_every_trial.md).
- **Fix:** The same as for that bug.
- **Cost:** None.
- **Test:** `tests/finds/health/test_health_checks_leave_sound_backends_out.py`.
