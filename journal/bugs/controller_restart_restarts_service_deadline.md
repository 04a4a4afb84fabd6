# Restarting the controllers restarted a service's deadline

- **Found by:** A model tester, by reading.
- **How it showed:** The controllers were restarted in turn, 11 s into a deadline of 22 s. The first reset came after 35 s.
- **Cause:** Each controller timed the removal only in memory.
- **Fix:** It keeps the age on its disk, as it does a drain's. A stored time of day was rejected, since a wrong clock would then close early.
- **Cost:** While a removal runs, 0.6.0 cannot read that file, and starts without it.
- **Test:** `tests/finds/drain/test_controller_restart_restarts_service_deadline.py`.
