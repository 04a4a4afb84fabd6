# A pool that late drains had emptied was not reported

- **Found by:** A model tester.
- **How it showed:** A restore brought back the drain of a pool's only backend. `hover_controller_emptied_pools` stayed 0, since another pool had an active one.
- **Cause and fix:** As for [a full pool](full_pool_is_not_reported.md).
- **Test:** `tests/finds/cli/test_emptied_pool_is_not_reported.py`.
