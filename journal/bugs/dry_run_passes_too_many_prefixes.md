# A dry run passed a block list that was too long

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With 950,000 blocked, a file of 50,001 passed `--dry-run`. The real command committed 50,000 and failed.
- **Cause:** The command tried each part against the same unchanged lists.
- **Fix:** A dry run says how many of its prefixes are new, and the next part's carries the sum. A real command rehearses every part in that way first, for exemptions too.
- **Test:** `tests/finds/cli/test_dry_run_passes_too_many_prefixes.py`.
- **Cost:** A list of several parts takes one more dry run.
