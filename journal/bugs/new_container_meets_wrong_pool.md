# A new container's call reaches the wrong pool

- **Found by:** A model tester.
- **Promise:** N25.
- **How it showed:** A routed container called another pool at its host's address, and the host's own server answered: 10 of 10 times while the gate's process was down, and 5 of 8 if it called at once. So it did for a pool with 0%, if the firewall replaced marks.
- **Cause:** Its device had no program yet, and the gate dropped only the answers to calls on record, at doors that were shut.
- **Fix:** It [drops any answer from a far door to a guest](../own-calls.md#a-call-that-lacks-its-mark).
- **Test:** `test_new_container_meets_wrong_pool.py`, `test_containers_first_call_meets_wrong_pool.py` and `test_own_calls.py`.
- **Cost:** Such a call waits 1 s, or until the process is back.
