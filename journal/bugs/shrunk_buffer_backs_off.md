# A phone without timestamps backs off once its server has shrunk its buffer

- **Found by:** One failure of `test_shrunk_buffer_shuts_window.py`, on Linux 6.18.
- **Promise:** C1, C10.
- **How it showed:** A backend had a firewall, and its server set `SO_RCVBUF` to 1,024 after `accept`. Of 160 phones without timestamps that uploaded 80 kB, 31 met the test's timeout of 30 s. None of 160 with timestamps did, nor any of 160 callers that passed no gate.
- **Cause:** The host drops most of the first flight, and then offers under 1 KiB at a time. The splice makes that 2 KiB, so the second segment of a window starts beyond the host's, and is lost. A phone without timestamps times no round trip by a repeated segment (`tcp_ack_update_rtt`), so its timeout doubles until the whole flight is through. One capture shows waits of 0.2, 0.4, 1.6, 3.3, 6.7, 13.3 and 26.4 s within a flight of 17 kB.
- **Fix:** When such a socket loses a segment, the gate's process gives every spliced socket that was shrunk below 16 KiB a buffer of 32 KiB (`src/daemon/gate/host/buffer_floor.hpp`). It uses a BPF iterator, since a filter may not set a socket's options.
- **Test:** `tests/finds/tcp/test_shrunk_buffer_backs_off.py`, and three `GateSplice` cases.
- **Cost:** The server's choice is overruled, though a buffer takes memory only for what is unread. A pass visits every socket of the host, so passes get a tenth of a core at most; none was timed on a dense host. While the gate's process is down, the stall can still happen.

Each row is one run of a lab on two cores. The first four shared one, and the phone's port chose among them.

| Option | Timed out, without timestamps | Median, without and with timestamps | Slowest |
| --- | --- | --- | --- |
| Offer 2 KiB, as before | 7 of 33 | 6.8 and 1.9 s | over 30 s |
| Offer 1 KiB | 4 of 41 | 15.7 and 13.4 s | over 30 s |
| Offer 1 KiB while the phone has over 1 KiB to repeat | 2 of 38 | 6.9 and 3.3 s | over 30 s |
| The same, for over 2 KiB | 4 of 48 | 3.5 and 1.2 s | over 30 s |
| Enlarge the buffer | 0 of 160 | 0.2 and 0.2 s | 10.0 s |
| **Enlarge the buffer, and the window's clamp** | 0 of 160 | 0.2 and 0.2 s | 0.7 s |
| No gate | 0 of 80 | 0.3 and 0.2 s | 0.3 s |

We expected 1 KiB to be safe. But a phone cuts its repeats where its first segments ended, so even that window comes in two pieces, and the second is lost. [The patch](../experiments/narrower-windows.patch) has those options.

A socket that has overflowed widens its window only as more data comes, and the splice could round that window to nothing once the buffer is large. So a socket whose server has read everything now offers 1 KiB at least. Without that rule its test fails on Linux 6.12, though not on 6.18.

Two nearby cases do not stall, and are left alone. Where the listener's buffer is small, no large flight is ever sent: 640 uploads to four sizes took 2.6 s at most.
A shrunk socket that is not spliced rounds its own window up, and takes what it offers. It is slow, since a phone fills a window of 1 KiB only by its timer: 120 such uploads took about 13 s each, and 13.9 s at most.
