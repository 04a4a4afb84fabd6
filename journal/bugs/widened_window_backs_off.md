# An upload to a small buffer backs off until it all but stops

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend had a firewall, and its listener an `SO_RCVBUF` between 2,100 and 2,700. With no loss, 12 of 32 uploads of 40 kB stood at 14 to 27 kB after 30 s. Without the firewall all had ended in 3 s. Callers that passed the firewall but no gate did not stall, nor did buffers of 2,048 or from 2,900 up.
- **Cause:** `Splice::window_for_phone` (`src/packet/gate/splice.hpp`) offers two KiB for one once the buffer is over 4,096. The host drops what lies beyond its own window (`TcpExtBeyondWindow`). It seems that the phone then has only repeats acknowledged, so that it times no round trip and its timeout goes on doubling.
- **Fix:** One KiB is offered as two only where the buffer was shrunk after `accept`.
- **Status:** The test keeps its mark: a window of over 1 KiB that holds one segment is still rounded up, and too few runs were made to rule out a stall.
- **Test:** `tests/finds/clients/test_widened_window_backs_off.py`.
