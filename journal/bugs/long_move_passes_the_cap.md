# A socket that is moved for over 15 s exceeds a cap

- **Found by:** Reading. 0.6.0 has it for a move of any length.
- **Promise:** N12.
- **How it showed:** With a cap of 1, a socket was away for 20 s. Another client got its place, and the backend then held two.
- **Cause:** A socket that is away counts for 15 s.
- **Test:** `tests/finds/placement/test_long_move_passes_the_cap.py`.
- **Status:** Open. Counting it for the five minutes of the longest move was built first, and [shut a backend](silent_drops_fill_the_cap.md) whose server drops clients with `TCP_REPAIR`. A gate sees the same in both cases until the socket returns, and cannot refuse its return. One demands that the place be kept, and the other that it be given away.
