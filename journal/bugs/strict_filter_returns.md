# A strict reverse-path filter comes back under a running gate

- **Found by:** A model tester, while 0.6.1 was being made.
- **Promise:** C1, L11.
- **How it showed:** The host's own sysctl files were applied again, and 20 of 20 IPv4 connections hung until the gate was restarted.
- **Cause:** The gate loosened the filter only as it started.
- **Fix:** It does so at each mending.
- **Test:** `tests/finds/host/test_strict_filter_returns.py`.
