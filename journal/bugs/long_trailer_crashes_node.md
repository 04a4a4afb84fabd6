# One request ended any node

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A chunked POST with no token and a trailer field of 70,000 bytes aborted a balancer, a gate or a controller. So did such an answer to a gate's `--ready-check`.
- **Cause:** Beast throws from its own handler for a field of 64 KiB, and nothing guarded `io_context::run()`.
- **Fix:** With [a metered buffer](../http-limits.md) no field can be so long. Server and client also outlive an exception, and so does `Api::render`, which had the same gap.
- **Test:** `tests/finds/channel/test_long_trailer_crashes_node.py`, and `Http.EveryByteOfARequestCountsAgainstALimit`.
- **Cost:** None.
