# One server's stall left the other out

- **Found by:** A model tester.
- **How it showed:** With a one-way protocol, one server of two stalled for 0.8 s. The other then read about 20 of 5,450 messages.
- **Cause:** Every message counted as a hang-up, since the server never replied. Only the stalled server's connections lasted long enough to count as served.
- **Fix:** A connection that lasts is not served while the accept queue stands still, or at a door where hardly any has lasted lately. And only a balancer's word ends a trial. See [Blaming a server](../blaming-a-server.md).
- **What is left:** If most of a pool stalls after accepting, for over 3 s or soon after its gates have started, a sound server can be left out for a spell. That was read, and not run.
- **Cost:** None.
- **Test:** `tests/finds/health/test_quiet_server_is_left_out_for_good.py`.
