# `explain` denies another service's client

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** `hover explain` said "No backend holds a connection of this phone" of a client of a second service.
- **Cause,** by reading: Only the default service is searched, and the answer does not say so.
- **Test:** `tests/finds/operator/test_explain_denies_another_services_client.py`.
- **Status:** Open. No fix has been tried.
