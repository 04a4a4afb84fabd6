# A removed backend's phones were never reset

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Of 40 phones that missed the deadline's RST, none was reset. After a plain drain all were.
- **Cause:** A balancer forgot a removed gate and its claims, and told only members of orphans.
- **Fix:** For an hour it keeps the claims and the address of a gate that left in good health. That gate is sent no packet and no question, and blocks no proof. It is only told of an orphan, and checks its own evidence as ever. Still open: a balancer that starts after the removal.
- **Test:** `tests/finds/resets/test_removed_never_resets.py`.
- **Cost:** Those claims' memory, for the hour.
