# The rotation's check missed the signing key

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** `signing.toml` was not copied, the documented query passed, and after `retire` no balancer took a change.
- **Cause:** A controller took any pair of files.
- **Fix:** A reload refuses files from different steps, so the query fails at the first. A start refuses a signing key that `node.toml` does not accept.
- **Test:** `tests/finds/cli/test_rotation_check_misses_signing_key.py`.
- **Cost:** Nothing.
