# A call that the fleet sends back to its own host

- **Found by:** A model, by reasoning.
- **How it showed:** It would have hung, or met a firewall that tracks both of its ends as one connection. And ufw would have dropped every new client.
- **Cause:** The service's address is no longer local to its backends.
- **Status:** Guarded from the start. See [foreign-address](../own_calls/foreign-address.md).
- **Test:** `tests/finds/own_calls/test_calls_that_come_back.py`.
