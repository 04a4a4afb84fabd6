# `explain` left out a gate that no balancer had heard

- **Found by:** Reading, after [a model tester's find](explain_misses_connections.md).
- **How it showed:** A balancer restarted while a gate's process was down. A search by address then omitted that backend's connections, and did not say so.
- **Cause:** The search goes by the balancers' claims, and took their lack for a no.
- **Fix:** The answer names each member that no balancer reaches, unless it is drained.
- **Test:** `tests/finds/cli/test_explain_omits_an_unheard_gate.py`.
