# A former service address stayed on every backend

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Backends could never again reach the host that had it.
- **Cause:** The gate only ever added addresses and rules.
- **Fix:** It removes from `hover0` each address, and from its table each rule, that the settings lack. The API also refuses a node's address.
- **Test:** `tests/finds/own_calls/test_old_address_stays_on_backends.py`.
- **Cost:** Two more listings at each mending.
