# A balancer with two uplinks got no XDP

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** The threads carried everything.
- **Cause:** XDP was tried only on the device with the address.
- **Fix:** It runs on every uplink.
- **Test:** `tests/finds/host/test_two_uplinks_get_no_xdp.py`.
