# An old connection's phone is not told that the firewall has rejected it

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C4, C10.
- **How it showed:** A backend with a firewall held 8 connections, and then served 80,000 short ones. A rule began to `reject with tcp reset` the 8. Each phone spoke, and none was reset in 15 s. Without the later connections all were reset at once.
- **Cause:** A firewall's RST comes from no socket, so `splice_answer` (`src/daemon/gate/bpf_splice.hpp`) looks for its splice in `hover_ends_1`, which keeps the latest 65,536. `follow_open_splice` puts an open socket's back only if that may end. The RST so leaves with the host's number, and the phone discards it.
- **Fix:** None yet. `splice_answer` could look up the flow's open socket when it finds no splice for a RST.
- **Test:** `tests/finds/clients/test_old_splice_misses_reject.py`.
