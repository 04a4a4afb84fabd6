# A segment 16,381 bytes into a first flight resets its phone

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** C1.
- **How it showed:** Linux phones with `initcwnd 20` wrote 16,381 bytes and then a line, and their link lost all but that line for a second. 10 of 10 were reset. With 16,382 bytes, and on plain Linux, all 10 were served.
- **Cause:** `Cookie::mask` takes the phone's first number modulo 16,381, so that segment names this backend as a first one would. Its seal fails, `find_finish` (`src/packet/gate/handshake/handshake.hpp`) calls the cookie void without asking the SYN cache, and `refuse` resets, since the echo is this backend's stamp. By reading, so do multiples of 16,381, a bare ACK at 16,380 (13 segments of 1,260), and an offset of 144 where the numbers wrap. A full accept queue can stand in for the loss. One such segment in 512 passes the seal too, and after a flood its socket would skip bytes.
- **Fix:** The cache is asked first, by the cookie. Without it, no RST is sent while some first number within reach makes the cookie good: see [the cache](../one-entry-one-handshake.md). First numbers that name the same backend now get seals that are surely apart, so no such segment skips bytes.
- **Test:** `tests/finds/handshake/test_later_segment_resets_phone.py`.
