# A log that blocks stops a node

- **Found by:** Reading the code.
- **How it showed:** A controller whose standard error was a full pipe never served.
- **Cause:** Each thread wrote its own lines.
- **Fix:** Lines go through a queue of 1,024 to a thread of their own. If it fills, the oldest are lost. So are those that wait in it when a node is killed.
- **Test:** `tests/system/test_blocked_log.py`.
