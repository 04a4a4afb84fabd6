# A rebalance reset an even service to make up for connections that it spared

- **Found by:** A model tester, trying [the fix that spares them](rebalance_resets_a_draining_service.md).
- **How it showed:** Two backends had 100 clients each, and one also had 300 of a service that was being removed. A rebalance reset that one's 100 again and again, and ended at 0 and 200.
- **Cause:** The spared connections still counted towards its share.
- **Fix:** A gate counts them at each census and tells the controllers. Both sides leave them out.
- **Test:** `tests/finds/drain/test_rebalance_empties_a_backend_for_a_draining_service.py`.
- **Cost:** One census whenever a port shuts or reopens. The count is as old as the last census, so a gate whose spared clients are leaving can look emptier than it is, for up to 20 s, or 5 minutes if it is dense.
