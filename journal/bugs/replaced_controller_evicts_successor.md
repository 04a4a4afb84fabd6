# A replaced controller evicted its successor

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** The old host booted again, and the two removed each other from etcd for ever.
- **Cause:** A newcomer removed whichever member its own `fleet.toml` did not list.
- **Fix:** It takes a seat only if the controllers that answer list its address.
- **Test:** `tests/finds/resets/test_replaced_controller_evicts_successor.py`.
- **Cost:** Nothing.
