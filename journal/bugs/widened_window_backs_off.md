# An upload to a small buffer backs off until it all but stops

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend had a firewall, and its listener an `SO_RCVBUF` between 2,100 and 2,700. With no loss, 12 of 32 uploads of 40 kB stood at 14 to 27 kB after 30 s. Without the firewall all had ended in 3 s. Callers that passed the firewall but no gate did not stall, nor did buffers of 2,048 or from 2,900 up.
- **Cause:** `Splice::window_for_phone` (`src/packet/gate/tcp/splice.hpp`) offers two KiB for one once the buffer is over 4,096. The host drops what lies beyond its own window (`TcpExtBeyondWindow`). It seems that the phone then has only repeats acknowledged, so that it times no round trip and its timeout goes on doubling.
- **Fix:** One KiB is offered as two only where the buffer was shrunk after `accept`.
- **Why it kept a mark, and then passed:** The fix (0aaee4c) came six minutes after the test, and the mark stayed only because few runs had been made. `journal/experiments/spliced_transfers.py` has since made 208 uploads of 40 kB on Linux 7.3,
  half of them on 0.5.0, to 13 buffers from 1,024 to 8,192 bytes with quick and slow readers. None stalled. The slowest took 7.1 s on a busy machine, where a caller with no gate took up to 4.5 s.
- **Cost:** A window that holds one segment is still rounded up, so phones repeated up to 37 segments in an upload, against 15 with no gate.
- **The kernel's part:** Linux 6.12 takes a segment that ends beyond its window. Later kernels drop it unless the receive queue is empty (`tcp_sequence`), and 7.3 still does: the first half of those uploads drew 1,031 such drops.
  For a time Linux also refused a segment that would overfill the buffer, and later gave that up (`tcp_can_ingest`). That was read in its patches; no kernel between 6.12 and 7.3 was at hand to run.
- **Test:** `tests/finds/tcp/test_widened_window_backs_off.py`.
