# The gate's own setting blocked unnumbered links

- **Found by:** A model tester, on 0.5.0.
- **How it showed:** All 20 IPv4 phones hung.
- **Cause:** The unit set `rp_filter=2`, which is strict on a link with no IPv4 address.
- **Fix:** The gate sets the filter by device, and turns it off on such links.
- **Test:** `tests/finds/paths/test_unnumbered_backend_is_blocked.py`.
