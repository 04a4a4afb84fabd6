# A drain resets a container's connected call that its server has yet to accept

- **Found by:** A model tester, in the first form of the fix for [new_container_meets_wrong_pool](new_container_meets_wrong_pool.md). It was never released.
- **Promise:** B8, C1.
- **How it showed:** With `TCP_DEFER_ACCEPT`, a drain reset 10 of 10 such calls.
- **Cause:** The kernel repeated its SYN-ACK after the door had turned far, and the gate took that for a stray's.
- **Fix:** A call that is on record as the host's is no stray.
- **Test:** `tests/finds/own_calls/test_drain_resets_a_containers_unaccepted_call.py`.
