# Connections that time out keep their places under a cap

- **Found by:** A model tester, after [the fix that frees places at once](../still-connected.md#freeing-a-place). 0.6.0 has it too.
- **Promise:** N12, A14.
- **How it showed:** The ten phones of a backend with a cap of 10 vanished, and the server's writes timed out. With no socket left, `backend list` said `full` with 10 connections, and none of ten new phones was served.
- **Cause:** A socket that is timing out is struck off the living list with no notice. When it closes, `end_life` no longer finds it, so the tracepoint sends none either. Only the next census frees the place, and those are 20 s to 5 minutes apart.
- **Test:** `tests/finds/placement/test_timed_out_phones_keep_their_places.py`.
- **Fix:** The tracepoint also reports the end of a socket that was retransmitting or probing, and the process frees its place at its next tick.
