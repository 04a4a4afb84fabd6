# A pool that a late drain empties is not reported beside another pool

- **Found by:** A model tester, on 0.6.0.
- **Promise:** N39, A17.
- **How it showed:** A restore brought back the drain of a pool's only backend. `hover_controller_emptied_pools` stayed 0, so `WindhoverPoolEmptied` would not fire, and `hover status` did not say `NO BACKEND IS ACTIVE`. It did say `HELD`.
- **Cause:** `FleetView::is_emptied_by_join` looks at the whole fleet, where another pool had an active backend.
- **Test:** `tests/finds/operator/test_emptied_pool_is_not_reported.py`.
- **Status:** Open.
