# Idle sockets took a controller's descriptors

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With 520 idle sockets on each of its two ports, a controller answered no change in 10 s.
- **Cause:** Two servers of 512 connections exceed the usual 1,024 descriptors, and a server evicted only after an `accept` had succeeded.
- **Fix:** The metrics port holds 128, and a server also evicts when `accept` finds no descriptor. Raising the limit would only have moved the edge.
- **Test:** `tests/finds/channel/test_idle_sockets_block_controller.py`.
- **Cost:** None.
