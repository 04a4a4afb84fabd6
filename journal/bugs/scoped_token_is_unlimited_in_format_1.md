# A service's token has no limit in format 1

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Before `upgrade finish`, a token for one service forced out every backend and replaced the fleet's address.
- **Cause:** `Batch::add` never read the token's service.
- **Fix:** Format 1 has no services, so such a token gets 403 for every change.
- **Test:** `tests/finds/upgrade/test_scoped_token_is_unlimited_in_format_1.py`.
