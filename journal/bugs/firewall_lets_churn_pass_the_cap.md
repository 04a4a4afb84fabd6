# Behind a firewall, churn can pass a cap

- **Found by:** A model tester, in the fix for [cap_counts_closed_connections](cap_counts_closed_connections.md).
- **How it showed:** A backend had a stateful firewall and a cap of 20, and 60 clients came and went on starved cores. Its server held 21 to 24 at once in 14 runs of 37. It never did without the firewall (8 runs), or on 0.6.0 (30 runs).
- **Cause:** Not traced. It shows whether the server closes, the server aborts or the client resets.
- **Why the fix stays:** The old bug reset connected clients.
- **Test:** None yet, since it shows only by chance.
- **Status:** Open.
