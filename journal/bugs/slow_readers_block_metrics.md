# One host stopped a node's scrapes

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 32 connections with made-up tokens, which read nothing, kept another host's scrape waiting 30 s.
- **Cause:** A client was a token at an address, though the metrics port checks no token; and a place was held while the client read.
- **Fix:** A token that nobody has checked is ignored, and [a small answer holds no place](../http-limits.md#places).
- **Test:** `tests/finds/channel/test_slow_readers_block_metrics.py`.
- **Cost:** None.
