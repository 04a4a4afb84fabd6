# A revoked token comes back

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** S1, K4.
- **How it showed:** 24 tokens were revoked, eight at a time. Of the 16 whose command exited 0, 5 still made changes after the reload; the other commands failed on a missing file. One after another, all 24 got 401.
- **Cause:** `revoke_token` and `add_token` (`src/cli/keyring.cpp`) read and rewrite `tokens.toml` with no lock, and through the same draft, `tokens.toml.new`.
- **Fix:** Every command that rewrites a file in `keys/` holds a lock on the folder.
- **Test:** `tests/finds/channel/test_revoked_token_comes_back.py`.
- **Cost:** None.
