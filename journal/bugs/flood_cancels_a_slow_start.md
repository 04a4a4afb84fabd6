# A SYN flood cancelled a slow start

- **Found by:** A model tester, by reading.
- **How it showed:** Under `--balance connections`, with 2,000 fake SYNs a second, a new backend got 232 of 1,000 clients where 20 were due.
- **Cause:** A gate counts its unfinished handshakes against its bound. Fakes put every gate far over, so each SYN was passed on until the last round, which goes by plain weights.
- **Fix:** A gate measures how many of its answers lapse. It leaves that many out of the handshakes under way, and counts each new answer as that much less of a connection. The new backend now gets about 25.
- **What failed:** We first weighed all unfinished handshakes by the share that finishes. That still stood for 2 s of arrivals, although real handshakes take milliseconds, and the backend got 46 to 129.
- **What is left:** An answer lapses after 2 s, so the first seconds of a flood still act as before.
- **Cost:** None measured.
- **Test:** `tests/finds/placement/test_flood_cancels_a_slow_start.py` and `Room.AFloodPutsNoGateOver...`.
