# An upgrade stalls the connections that a gate of 0.4.0 opened

- **Found by:** Reading the changelog of 0.6.0, which gives the step that prevents it. It has not been run with 0.4.0's programs.
- **Cause:** 0.4.0 marked a stamped socket by a clock in microseconds that starts at the host's. [0.6.0 dropped that mark](../one-release-back.md), so such a socket's own clock reaches its client, which refuses it as old.
- **What was tried:** [Recognising the mark again](../experiments/recognise-0.4.0-mark.patch), in the unit tests. The marked test's expectation then holds, and `IsNotOnAClockInMicrosecondsOrOneWithNoOffset` fails on the same input. Linux gives a socket that clock by itself if its route asks for microseconds: always with `tcp_timestamps=2`, and otherwise once in 256. The patch would stall those in a migration instead.
- **Not tried:** Telling the two apart by the client's echo, and keeping the answer with the socket. That puts code for a release that is three behind on the packet path.
- **Test:** `IsOnASocketThatAGateOf040Stamped` in `tests/unit/packet_stamp_test.cpp`, which is marked.
- **Status:** Open. It takes a connection that has lasted through two upgrades, and a skipped step of the manual.
