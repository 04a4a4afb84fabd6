# A controller that restarts between two key files refuses every later reload

- **Found by:** A model tester, on 1ff155f.
- **Promise:** K4, S1.
- **How it showed:** During `hover keys use`, a controller restarted with the new `node.toml` and the last `signing.toml`. It started, then refused the right pair, and each later reload, with "Copy both again". It kept the retired keys, and a revoked token still wrote through it. Without the restart the token got 401.
- **Cause:** `fit_keys` (`src/daemon/controller/controller_keys.cpp`) checks the pair only against the running one. At a start there is none, so a wrong pair passes, and the right one then differs in one file only. Tokens are reloaded only if the keys are.
- **Fix:** A reload refuses only a new control key beside a signing key that is not the newest. The certificate, the tokens and the other keys are each reloaded by themselves.
- **Test:** `tests/finds/channel/test_restart_between_key_files.py`.
- **Cost:** Nothing.
