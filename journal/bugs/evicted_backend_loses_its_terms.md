# An evicted backend came back in the default pool

- **Found by:** A model tester's lead, on 0.6.0.
- **How it showed:** The manual says to add an evicted backend again. `backend add ADDRESS` then put it in the default pool, with no zone, weight or cap, so it got another service's clients.
- **Cause:** An eviction was stored as any forced removal, after which an address starts afresh.
- **Fix:** The record says that it was an eviction, and an `add` then keeps what it does not name. An operator's own removal still frees the address for another use.
- **Test:** `tests/finds/resets/test_evicted_backend_loses_its_terms.py`.
- **Cost:** One more field in such a record, which 0.6.0 carries and ignores.
