# `explain` refused an IPv6 phone as the manual wrote it

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** `GET /v1/explain?client=[2001:db8::9]:51724` got 400.
- **Cause:** RFC 3986 allows no brackets in a query, and Boost.URL holds to that. Browsers and `curl -g` send them.
- **Fix:** The server encodes brackets before it parses the target.
- **Test:** `tests/finds/cli/test_explain_bracketed_address.py`.
- **Cost:** None.
