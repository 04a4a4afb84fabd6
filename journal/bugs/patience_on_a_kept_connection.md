# A request's patience was spent before it was sent

- **Found by:** A model tester, on 7b6e00d.
- **How it showed:** A client sent a change with `Hover-Patience-Ms: 5000` on a connection that had been idle for 6 s. A healthy control plane answered 503, "no quorum of controllers answered in time".
- **Cause:** The server counts the patience from its last response on that connection, which `docs/api.md` does not say.
- **Fix:** The answer is 408 and names the cause, and the page says to add the idle time. Taking the request, as the test first asked, cannot be safe: to the server it looks the same as one that was held up for 6 s.
- **Test:** `tests/finds/channel/test_patience_on_a_kept_connection.py`.
