# `explain` showed closed connections as established

- **Found by:** A model tester.
- **How it showed:** It listed 32 closed calls, and none of the 10 that were open.
- **Cause:** Asked without sequence numbers, a gate answers for a socket in TIME_WAIT as for an open one.
- **Fix:** The answer says that the connection has ended, and the controller passes over it, as it does a grave. Balancers ignore the new field, so no packet goes another way.
- **Test:** `tests/finds/cli/test_explain_shows_closed_connections.py`.
