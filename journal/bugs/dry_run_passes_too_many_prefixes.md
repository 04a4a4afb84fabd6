# A dry run passes a block list that is too long

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With 950,000 blocked, a file of 50,001 passed `--dry-run`. The real command committed 50,000 and failed.
- **Cause,** by reading: The command tries each part against the same unchanged lists.
- **Test:** `tests/finds/stress/test_dry_run_passes_too_many_prefixes.py`.
- **Status:** Open. No fix has been tried.
