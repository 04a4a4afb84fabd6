# A backup that is taken without a quorum can be refused as another fleet's

- **Found by:** A model tester, on 0.6.0.
- **Promise:** K1, K2.
- **How it showed:** The service's address had been changed by `hover settings`. After a power cut, two controllers gave a backup while no balancer was up. After the manual's fresh start, with a balancer up again, `hover restore` said "this is a backup of another fleet".
- **Cause:** `Api::backup` labels the file with `loop_.service()`, which is `fleet.toml`'s address until the controller has a set. `parse_restore` wants that label to match the address in force or the one inside the backup, even when the fleet's name matches.
- **Test:** `tests/finds/store/test_own_backup_is_called_foreign.py`.
- **Fix:** The label comes from the saved records.
