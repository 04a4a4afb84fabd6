# Every load over 100,000 read alike

- **Found by:** A model tester.
- **How it showed:** With loads in bytes, a server whose connections cost three times as much held a full third of them.
- **Cause:** The gate clamped the load, to fit 32 bits of thousandths.
- **Fix:** The whole load goes in [a further field](small_load_unit_is_ignored.md), which 0.6.0 skips. Loads up to 10^15 now count.
- **Cost:** None.
- **Test:** `tests/finds/placement/test_large_load_unit_is_ignored.py`.
