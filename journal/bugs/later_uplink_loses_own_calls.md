# Own calls hang on an uplink that is routed after the gate's start

- **Found by:** A model tester.
- **Promise:** N27.
- **How it showed:** A split hung 10 of 10 open calls.
- **Cause:** The gate listed its uplinks once.
- **Fix:** It adds the devices that lead to a service's address at each mending.
- **Test:** `tests/finds/own_calls/test_later_uplink_loses_own_calls.py`.
- **Cost:** Each mending lists the routes once more.
