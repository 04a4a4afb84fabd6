# A command's own retries made a deadline late

- **Found by:** A model, by reading the documents as a newcomer.
- **How it showed:** After 2 s of 503, the request still said that it had waited a few milliseconds. A deadline could so be 5 s late.
- **Cause:** The body was written once, for every attempt.
- **Fix:** Each attempt composes its own.
- **Test:** `tests/finds/drain/test_retry_makes_deadline_late.py`.
