# Such a gate also resets them when it joins another pool

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, C8, N18.
- **How it showed:** `backend add --pool` for a gate on a balancer's host reset 1 to 37 of 200 phones of another backend, in 7 runs of 7.
- **Cause:** The diverter was loaded with the new list of addresses before the old ones were removed from the host.
- **Fix:** The diverter reads the map of local addresses, from which an address goes only after the host has given it up.
- **Test:** `tests/finds/own_calls/test_leaving_address_resets_other_backends_phones.py`.
