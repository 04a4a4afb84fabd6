# A handshake's later segment passes for a void cookie, and its phone is reset

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** C1. No exception in the guarantees covers it.
- **How it showed:** With no flood, a phone whose ACK and first write were lost was reset at its second write, if the first was 16,381 bytes long (with a first flight of 20 segments), or 144 bytes across the wrap of the sequence numbers. With one byte more it was served. The test picks the numbers, and chance rarely would.
- **Cause:** The cookie's mask takes the phone's first number modulo 16,381, and 2^32 leaves 144 (`packet/tcp/cookie.hpp`). So that segment, read as a first one, names the backend with a wrong seal. `find_finish` then calls the cookie void without asking the cache, which knows the handshake, and `refuse` resets the phone. The cache should be asked first, and no cookie be void while its flow has a handshake under way.
- **Fix:** The cache is asked first, by the cookie. Without it, no RST is sent while some first number within reach makes the cookie good: see [the cache](../one-entry-one-handshake.md). First numbers that name the same backend now get seals that are surely apart, so no such segment skips bytes.
- **Test:** `tests/finds/handshake/test_later_segment_draws_reset.py`.
