# Late copies of a SYN and a first segment were read again

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After four more uses of its port, the server read a closed connection's message twice, with no flood.
- **Cause:** The same SYN got the same cookie, and only a grave refused it. A row holds four graves.
- **Fix:** A table of [spent cookies](../spent-cookies.md). That only moved the limit to [31 uses](port_pushes_out_spent_cookie.md), until its rows were chosen by the cookie too.
- **Test:** `tests/finds/handshake/test_late_syn_read_twice.py`.
- **What is left:** [forgotten_cookie_read_twice](forgotten_cookie_read_twice.md), which is open.
