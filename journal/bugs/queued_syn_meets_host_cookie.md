# No phone is accepted where NFQUEUE meets the kernel's own cookies

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, H4.
- **How it showed:** A backend's firewall sent the service's packets to a program that accepted them all, and `tcp_syncookies` was 2. It read as healthy, and its share of phones connected and was never accepted. With `tcp_syncookies=1` all were, and so was a caller that passed no gate.
- **Cause:** With no half-open socket, `go_on_splicing` (`src/packet/gate/tcp/splice.hpp`) sends the last ACK only for the copy that follows its SYN, and the queue has not released that SYN by then. The phone's next segment begins a new splice, which forgets the host's answer.
- **Fix:** A late answer is turned into the last ACK as it leaves. See [queueing_firewall_stalls.md](queueing_firewall_stalls.md).
- **Test:** `tests/finds/handshake/test_queued_syn_meets_host_cookie.py`.
