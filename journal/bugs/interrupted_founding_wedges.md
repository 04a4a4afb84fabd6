# An interrupted first start never finished

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Two founders were killed with empty logs, and the three then found no quorum.
- **Cause:** An empty log counted as data to resume on.
- **Fix:** It was gone with the new way of founding: a cluster that finds no quorum is replaced. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_interrupted_founding_wedges.py`.
- **Cost:** Nothing.
