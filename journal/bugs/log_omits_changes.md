# The log omits changes, and refusals empty it

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Of 24 shortened deadlines, the log showed 18 to 22. After 10,000 requests that got 404, it showed nothing.
- **Cause:** An entry with no description was shown only if it was the first of its commit. Refusals shared the 10,000 places.
- **Fix:** In format 2 every entry that is done has made a version, so each is shown. Refusals have 10,000 places of their own.
- **Test:** `tests/finds/changes/test_log_omits_changes.py`.
