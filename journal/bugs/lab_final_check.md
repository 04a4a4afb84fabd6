# The lab's final check overloads the lab's own router

- **Found by:** A model tester, on 0.6.0. Two large scenarios, one with short floods and one with 30 services behind firewalls, had 38,978 and 4,426 waits over 10 s. The examples were all from the final check, in which the routers held packets for over 15 s while the machine was half idle.
- **Cause:** A router is one thread, and the balancer's XDP program, the gate and both ends' TCP run on it. The lab plans 12,500 client packets a second for it. The final check asked 6,000 connections a second for each router, whatever their messages' size, and on top of their keepalives. With messages of up to 400 bytes that took 65% of the router's core, and 82% with firewalls. Past 100% the queue grows, TCP sends everything again, and the router never recovers.
- **Wrong guesses:** That a flood leaves a gate on a slow path: a profile of the router's thread after floods showed nothing above 1% but the kernel's own locks and switches. And that any such scenario would fail: `waits/short-floods.toml`, written from the tester's description, passed three runs of three without the fix, as did `waits/stale-and-cut.toml`. So we have shown this cause with longer messages, and only infer that it was the tester's.
- **Fix:** The check waits while its router is over 250 ms behind, as it already did between machines, and does not catch up in a burst. It goes by the router's own queue and not by late answers, so a slow fleet cannot slow the check down. Every connection must still answer within 10 s of its question.
- **Result:** 100,000 connections with messages of 1,500 to 4,000 bytes, firewalls and floods, on one router: 71,431 broken before, and none after, in one run each.
- **Test:** `tests/system/test_lab_final_check.py`. On 0.6.0 it breaks 11,324 of 20,000.
- **Status:** Fixed. While the starting connections open, a router can still be seconds behind. No promise is judged by that.
