# `explain` missed live connections

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With one balancer cut off from the gates, a search by address found 12 of 24 connections, with no warning.
- **Cause:** The ports were dealt to every balancer that was up, and its empty answers were believed.
- **Fix:** They go to the ready balancers that miss the fewest gates. Asking only ready ones was our first try, and changed nothing: that balancer still heard a controller, and was ready.
- **Test:** `tests/finds/cli/test_explain_misses_connections.py`.
- **What that left:** [A gate that no balancer had heard](explain_omits_an_unheard_gate.md) was left out unnamed.
