# Starting a gate resets its host's calls to the default service

- **Found by:** A model tester, on 0.6.0.
- **Promise:** B6, N25.
- **How it showed:** A host that was a client of the default service started a gate, in order to join another pool. It lost 20 of 20 connections.
- **Cause:** A gate that is no member yet takes the default service's addresses, so that a server can bind them before it is added.
- **Fix:** It still does, but the host's calls go to the fleet until the backend is a member that serves them. See [own-calls](../own-calls.md).
- **Test:** `tests/finds/own_calls/test_new_gate_takes_default_address.py`.
- **Cost:** Before `backend add`, a call to the service's address no longer tests the host's own server, unless it binds that address as its source.
