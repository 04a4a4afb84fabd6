# Endless headers took a controller's memory

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 100 MB of headers, in TLS records that each stopped one byte into a field, grew a controller by 98 MB.
- **Cause:** Beast applies the head's limit to each read, and not to their sum.
- **Fix:** Server and client read through [a metered buffer](../http-limits.md).
- **Test:** `tests/finds/channel/test_endless_headers.py`.
- **Cost:** None.
