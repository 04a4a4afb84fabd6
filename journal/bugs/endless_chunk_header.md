# A chunk header took a node's memory

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 100 MB of one chunk line, sent with no token, grew each kind of node by 126 to 128 MB.
- **Cause:** The read buffer had no limit, and Beast's limits do not cover a chunk's header.
- **Fix:** Server and client read through [a metered buffer](../http-limits.md).
- **Test:** `tests/finds/channel/test_endless_chunk_header.py`, and `Http.EveryByteOfARequestCountsAgainstALimit`.
- **Cost:** A chunked body's framing counts towards a limit.
