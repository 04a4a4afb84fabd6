# Clients that a server drops silently fill its cap

- **Found by:** A model tester, in the fix for [moved_socket_loses_its_place](moved_socket_loses_its_place.md). It was never released.
- **Promise:** N12.
- **How it showed:** A server with a cap of 10 closed ten sockets with `TCP_REPAIR`, and meant to restore none. The empty backend then answered nobody, where 0.6.0 did again after 12 to 15 s.
- **Cause:** Each kept its place for the five minutes that a move may take.
- **Fix:** A socket that is away counts for 15 s from the census that first misses it, and another census then follows.
- **Cost:** Such a place is freed 15 s later than in 0.6.0, and a move that takes longer can still exceed a cap. A gate sees the same in both stories until the socket is restored, so it can only choose how long to wait.
- **Test:** `tests/finds/placement/test_silent_drops_fill_the_cap.py`.
