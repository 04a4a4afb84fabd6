# A block that comes at a controller's start has already expired

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A client retried at once while its controller restarted. After 4 of 70 restarts, a block of an hour got 200 and was in no list.
- **Cause:** The block took its time when it arrived. Before its first turn the controller had read no clock, so the hour counted from 1970.
- **Fix:** A block takes [the fleet's time](../fleet-time.md) when it is ruled on, and is not ruled on until that time is known.
- **Test:** `tests/finds/floods/test_block_is_born_expired.py`.
