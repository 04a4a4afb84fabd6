# A spliced connection deadlocks when its phone uploads while its server writes

- **Found by:** A model tester, on 3d65812, in transfers that ran both ways at once.
- **Promise:** C1, C10.
- **How it showed:** A backend had a firewall and Linux 6.12's default `tcp_rmem`. Each phone asked for 8 MB and uploaded 400 kB, and its server read on only once it had written. Nothing was lost, yet 15 or 16 of 16 hung, with both ends backing off. With an `SO_RCVBUF` of 4,096, 10 did. None hung without the firewall, none with a `tcp_rmem` that gives a window scale of 10, and none of the callers that passed the same firewall but no gate.
- **Cause:** `Splice::window_for_phone` (`src/packet/gate/tcp/splice.hpp`) turns a window of under 1,024 bytes into 1,024. The phone sends past the host's edge, and its later ACKs carry a sequence number beyond the window. TCP ignores those, as it does the keepalive that `ask_for_window` puts in their place. So the server's write never ends, and it never reads.
- **A second cause:** Rounding down mended default buffers, but with 4,096 up to 3 of 16 phones still took over 20 s. The host offered one segment, 1,408 bytes, which became 1,024. A phone fills a window that holds no segment only by its timer, so the upload ran at 5 kB a second.
- **Fix:** The window is rounded down, unless that takes away the only segment that it holds, or the buffer is under 8 KiB. A segment beyond the host's window is replaced by its ACK, at the window's edge.
- **Twins:** That ACK stood at the socket's next number, so TCP could ignore its window for good, after a segment that began later. A bare ACK was replaced too, and lost its SACK blocks; it is now only moved. And a damaged segment's ACK was given a good checksum. Each has a `GateSplice` case.
- **Test:** `tests/finds/tcp/test_rounded_window_deadlocks.py`.
- **Cost:** A phone may send under 1 KiB beyond a window of one segment, and have to send that again.
- **The mark:** The case with a small buffer was marked after one busy run (2cdd84f), as one that could meet [widened_window_backs_off](widened_window_backs_off.md). That entry has the runs for which both marks went.
