# An interim HTTP answer was taken for the final one

- **Found by:** A model tester.
- **How it showed:** A 103 before the 200 made a sound backend `not_ready`. A 102, or a slow body, had the drain hook posted again each second.
- **Cause:** The HTTP client returned the first status, and always waited for the whole body.
- **Fix:** It skips 1xx answers, which share the head's limit of 8 KiB. The hook stops at the header.
- **Cost:** None.
- **Test:** `tests/finds/health/test_interim_http_answer_is_final.py`.
