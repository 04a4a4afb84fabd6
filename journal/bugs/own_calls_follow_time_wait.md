# A host's new calls reach the old pool through TIME_WAIT

- **Found by:** A model tester, in [the fix for a host's own calls](../own-calls.md). In 0.6.0 all such calls stayed on the host.
- **Promise:** N25, N27.
- **How it showed:** A host made 4,000 short calls to its own server, at an address that two services share. A split then gave the port to another pool. From 3 s later, 58 to 693 of 4,000 new calls were still answered by the old pool's server.
- **Cause:** `route_own_call` keeps a segment on the host if `receiver_of` finds any socket but a listener, even for a SYN and a TIME_WAIT. The kernel then hands that SYN to the listener. By reading, each such call leaves a new TIME_WAIT, so a busy caller can keep this up.
- **Test:** `tests/finds/own_calls/test_own_calls_follow_time_wait.py`.
- **Fix:** A server's TIME_WAIT no longer counts as a call's other end, for the call or for its replies.
