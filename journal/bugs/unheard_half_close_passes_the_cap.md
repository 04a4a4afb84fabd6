# A half-closed connection loses its place under a cap in a short outage

- **Found by:** A model tester, after [the fix for half-closed connections](../still-connected.md). 0.6.0 counted none of them.
- **Promise:** N12.
- **How it showed:** A server shut down its sending half of ten connections, while their phones heard nothing for 1.5 s. All ten recovered, and ten more were let in. Under a cap of 10, the server read from 20.
- **Cause:** After two timeouts a socket is not `is_living`, so its repeated FIN makes an `aborted` notice (`release.hpp`), and the process frees its place. No notice follows when it recovers.
- **Test:** `tests/finds/placement/test_unheard_half_close_passes_the_cap.py`.
- **Fix:** A half-closed socket counts for as long as its server holds it.
