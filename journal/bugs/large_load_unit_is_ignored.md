# Loads over 100,000 all read alike

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With loads in bytes, a server that cost three times as much held about 210 of 600 connections. In megabytes it held about 130.
- **Cause,** by reading: `load_in` clamps at 100,000.
- **Test:** `tests/finds/clients/test_large_load_unit_is_ignored.py`.
- **Status:** Open. No fix has been tried.
