# A request's patience was spent before it was sent

- **Found by:** A model tester, on 7b6e00d.
- **How it showed:** A client sent a change with `Hover-Patience-Ms: 5000` on a connection that had been idle for 6 s. A healthy control plane answered 503, "no quorum of controllers answered in time".
- **Cause:** The server counts the patience from its last response on that connection, which `docs/api.md` does not say.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/test_patience_on_a_kept_connection.py`.
