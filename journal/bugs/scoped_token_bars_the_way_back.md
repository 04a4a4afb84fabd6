# A team's token stopped a controller that went back to 0.5.0

- **Found by:** A model tester, on 0.6.1.
- **How it showed:** After `hover token add --service` in format 1, a controller of 0.5.0 exited with "token.service: unknown key".
- **Cause:** 0.5.0 has no such tokens. It is right to refuse the file, since it would give that token every power.
- **Fix:** The manual has the step, and the package [refuses to go back](going_back_shuts_a_multipath_server.md) while the host has such a token.
- **Test:** `tests/finds/upgrade/test_scoped_token_bars_the_way_back.py`. The tester's own demanded that 0.5.0 start, which no later release can bring about while the file has that token.
