# An old connection's phone is not told that the firewall has rejected it

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C4, C10.
- **How it showed:** A backend with a firewall held 8 connections, and then served 80,000 short ones. A rule began to `reject with tcp reset` the 8. Each phone spoke, and none was reset in 15 s. Without the later connections all were reset at once.
- **Cause:** A firewall's RST comes from no socket, so `splice_answer` (`src/bpf/gate/tcp/splice.hpp`) looks for its splice in `hover_ends_1`, which keeps the latest 65,536. `follow_open_splice` puts an open socket's back only if that may end. The RST so leaves with the host's number, and the phone discards it.
- **Fix:** For a RST that has no socket and no recent splice, `recall_splice` looks up the flow's open socket, and puts its splice back.
- **What remains:** A socket that its server has closed becomes a remnant in FIN_WAIT2 or TIME_WAIT, once the phone has acknowledged every byte and the FIN. Linux gives a remnant no storage, so its splice is only in the table. If 65,536 later splices push that out within the remnant's minute, the phone's FIN does not fit and is not acknowledged. The offset could be guessed from the phone's own ACK, but then that number would prove nothing about whose segment it is. This was reasoned, and not seen. [late_move_loses_splice](late_move_loses_splice.md) has no socket left to ask either.
- **Test:** `tests/finds/tcp/test_old_splice_misses_reject.py`.
