# One server's stall left the other out

- **Found by:** A model tester.
- **How it showed:** With a one-way protocol, one server of two stalled for 0.8 s. The other then read about 20 of 5,450 messages.
- **Cause:** Every message counted as a hang-up, since the server never replied. Only the stalled server's connections lasted long enough to count as served.
- **Fix:** A server that closes after its client has served it. Connections do not age while the accept queue stands still. See [Blaming a server](../blaming-a-server.md).
- **What is left:** A server that closes first, having read a message and sent nothing, still looks as if it hung up. If most of its pool then stalls after accepting, it can be left out for 5 s. That was read, and not run.
- **Cost:** None.
- **Test:** `tests/finds/balancer/test_quiet_server_is_left_out_for_good.py`.
