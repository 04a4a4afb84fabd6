# A phone is reset when a firewall holds its splice's last ACK

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1.
- **How it showed:** A backend had `tcp_syncookies=2`, and a firewall whose program (NFQUEUE) paused now and then for up to 0.45 s. 61 of 200 connected phones were reset, and the server kept their sockets. With `tcp_syncookies=1` none was.
- **Cause:** The host keeps no half-open socket, so the phone's repeat begins the splice again (`choose_opening`, `src/bpf/gate/tcp/splice.hpp`), which forgets the host's answer. The held ACK then opens a socket, and `follow_open_splice` gives it no splice, since that has no answer. The socket speaks in its own numbers, and the phone's next segment draws a reset.
- **Fix:** A splice that begins again keeps the host's last answer (`Splice::follow`), and a socket that opens before the next answer is given that one. No ACK is sent for it, since the host's cookie may have run out.
- **What it left:** A host's cookie that changes between two tries. See [held_ack_meets_next_cookie](held_ack_meets_next_cookie.md).
- **Test:** `tests/finds/tcp/test_held_ack_loses_splice.py`.
