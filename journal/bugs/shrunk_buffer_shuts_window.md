# A spliced phone stops sending once its server has shrunk its buffer

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend had a firewall and Linux 6.12's default `tcp_rmem`. Its server set `SO_RCVBUF` to 1,024 after `accept`, and all 4 phones that then uploaded 80 kB hung. Callers that passed the same firewall but no gate were served. With 2,048, 200 kB took about 40 s, against 0.3 s with no gate.
- **Cause:** `Splice::window_for_phone` (`src/packet/gate/tcp/splice.hpp`) rounds a window of under 1,024 bytes down to nothing, unless the host's first window was small too. This one's was not, and no later one reaches 1,024.
- **Fix:** The rounding goes by the socket's present buffer, and such a phone is offered two units, which hold a segment. See [rounded_window_deadlocks.md](rounded_window_deadlocks.md).
- **What failed:** One unit ended the hang, but left 5 kB a second. Two units for every small buffer made 200 kB take 8 s or more, and not 0.4 s, where the listener's buffer was 1,024 or 2,048.
- **Cost:** Uploads to buffers of a few KiB are still slower than with no gate: 200 kB took 0.3 to 3 s, and at times over 8 s with 3,000, against 0.3 s at most. The cure is to announce the host's own window scale, for which a cookie has no bits.
- **Later:** Phones without timestamps could [still stall](shrunk_buffer_backs_off.md), so such a buffer is now enlarged.
- **Test:** `tests/finds/tcp/test_shrunk_buffer_shuts_window.py`.
