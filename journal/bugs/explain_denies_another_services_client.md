# `explain` denied another service's client

- **Found by:** A model tester.
- **How it showed:** It said that no backend held a connection of a client that had three, to a service other than the default.
- **Cause:** It searches one service, and did not say so.
- **Fix:** If there are others, it names the one that it searched. To search them all would take 65,536 hashes for each port of up to 1,024 services.
- **Test:** `tests/finds/cli/test_explain_denies_another_services_client.py`.
