# `hover status` said `TOO OLD` with nothing lost

- **Found by:** Reading, in 0.6.0, and kept as a marked unit test.
- **How it showed:** After a recovery, the controllers forgot their first removal. A gate that nothing had concerned since then reported its own copy as too old.
- **Cause:** A row that the store lacks looks the same whether it was removed and forgotten or never heard of. Nothing said that the store had been recovered from that very history.
- **Fix:** Each join records the last date that it took from each earlier founding. One founding has one history, so a copy up to that date holds nothing new.
- **Test:** `ForgottenRemoval` in `tests/unit/fleet_histories_test.cpp`. `ACopyFromBeyondTheHorizonIsRefusedAloud` had demanded the false alarm, and now has a copy with a lost change.
- **Cost:** One small row for each founding, which 0.6.0 carries and ignores. A recovery that 0.6.0 made left no such row, and can still draw the alarm.
