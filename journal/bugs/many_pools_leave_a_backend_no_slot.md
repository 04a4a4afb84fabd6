# Many pools left a light backend no slot

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Beside 600 other pools, a backend with a weight of 1 in 1,041 got none of 20,820 connections.
- **Cause:** The balancers shrank all tables until they fitted, and the controllers' check assumed the largest table.
- **Fix:** [No table shrinks under 20 slots for its lightest member](../pools-and-shares.md), and the controllers refuse a set for which those do not fit.
- **Test:** `tests/finds/placement/test_many_pools_leave_a_backend_no_slot.py`.
- **Cost:** Some sets that 0.6.0 accepted, and served unevenly, are refused.
