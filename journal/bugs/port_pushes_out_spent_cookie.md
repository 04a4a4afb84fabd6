# A port's own next 31 connections push out its spent cookie

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** C1. The guarantees allow a second reading only after a flood, and then once in a billion after 500,000 later connections.
- **How it showed:** With defaults and no flood, a port was used 31 more times, and then late copies of its first SYN and first segment came. The server read the message twice. After 28 uses it read it once. This is `late_syn_read_twice`, with 31 in place of 4.
- **Cause:** `GateView::spent` picks the row by the flow's hash alone, so one 5-tuple's cookies all share 31 cells, and the [stated odds](../spent-cookies.md) assume that they spread. The row should depend on the cookie too.
- **Fix:** It does. A unit test spends 3.5 million cookies of one flow, and none of the last 500,000 is forgotten.
- **Test:** `tests/finds/handshake/test_port_pushes_out_spent_cookie.py`.
