# A balancer that woke delivered messages again

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After a pause of 12 s, 12 of 30 messages were read twice.
- **Cause:** It forwarded all that it had queued, and the gate had forgotten those cookies.
- **Fix:** Every queue has a bound in time. See [Ranking evidence](../ranking-evidence.md). The gate's record of spent cookies already passed the test; `QueueAge` and `ReusedPort` in the unit tests show the bounds.
- **Test:** `tests/finds/handshake/test_paused_balancer_reads_twice.py`.
- **Cost:** What waited through a stall is lost, and sent again by TCP.
