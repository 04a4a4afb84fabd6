# A connection whose end the gate did not see passes for a moved one

- **Found by:** A model tester, by ending sockets in 13 ways while their phones had no signal, on four kinds of host.
- **Promise:** C4.
- **How it showed:** The firewall had forgotten the connections, and dropped invalid packets on the way out. 15 of 23 phones whose sockets had ended were not reset when they spoke. On 0.5.0 all were.
  On the other three hosts 1 of 69 was not: its server had set `TCP_USER_TIMEOUT` only after the window had shut, so it can give up without another probe.
- **Cause:** The [list of living connections](../moved-sockets.md) goes by the packets that pass the gate. A socket that goes with none looks the same as one that is closed with `TCP_REPAIR`.
- **Test:** `tests/finds/tcp/test_unseen_end_passes_for_move.py`.
- **Fix:** [TCP itself says](../moved-sockets.md#tcps-own-word) how each socket closed.
  The tracepoint first went with the gate's process, which left the bug while that was down. It is now [pinned](../still-connected.md#the-tracepoint).
