# Request ids misled a restore and a dry run

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A restore's `request_id` was good for another backup, and a dry run ignored an id that had been used. `add` also took a running balancer that `fleet.toml` did not list.
- **Cause:** A request's digest left out the backup, and a dry run returned before the lookup. Only listed nodes were checked.
- **Fix:** The digest covers the backup, the lookup comes first, and balancers that are up count as nodes.
- **Test:** `tests/finds/cli/test_small_wrong_answers.py`.
- **Cost:** Nothing.
