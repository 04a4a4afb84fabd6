# A cap in one pool stopped the correction of shares in all

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Clients that reused ports gave three equal backends 2,125, 2,500 and 2,875 connections. The only cap was in an unused pool.
- **Cause:** The correction stood down whenever the controllers signed weights by load, which they do for the whole fleet.
- **Fix:** It stands down only in a pool that is balanced by load, or has a cap or a backend in its slow start.
- **Test:** `tests/finds/placement/test_cap_in_another_pool_stops_correction.py`.
- **Cost:** None.
