# A backend's call to another service is answered by its own host

- **Found by:** A model tester, on 0.6.0.
- **Promise:** N24, N25.
- **How it showed:** Two services shared an address, on different ports and pools. A backend of one ran `psql` against the other, and its `INSERT` was committed in a PostgreSQL on its own host. With no such listener the call was refused.
- **Cause:** The gate makes the whole address local, for every port.
- **Fix:** A filter on the loopback sends a call to the fleet if the backend does not serve its port. See [own-calls](../own-calls.md).
- **Test:** `tests/finds/own_calls/test_shared_address_call_meets_wrong_pool.py`.
