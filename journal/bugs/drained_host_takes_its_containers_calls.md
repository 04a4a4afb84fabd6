# A drained host takes its containers' calls, and resets them

- **Found by:** A model tester.
- **Promise:** B7, D1.
- **How it showed:** After the deadline, 10 of 10 new calls reached the drained server, and the next census reset them.
- **Cause:** Own calls stayed at home on any member of the set.
- **Fix:** They do so only on an active one.
- **Test:** `tests/finds/own_calls/test_drained_host_takes_its_containers_calls.py`.
- **Cost:** A script that tries a drained host's server at the service's address must bind that address as its source.
