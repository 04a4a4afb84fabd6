# A restore was refused when it was needed

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With every disk lost, `hover restore` advised a restore. A fleet that had gained an address called its own backup another's.
- **Cause:** The command first read the status, which is 503 without a set. A new controller knows only `fleet.toml`'s address.
- **Fix:** The command sends the restore at once. A backup that names this fleet may have any address.
- **Test:** `tests/finds/store/test_restore_refused_when_needed.py`.
- **Cost:** If the first controller is paused, a restore takes 2 s longer.
