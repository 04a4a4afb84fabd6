# A container loses its calls when its host gets their address

- **Found by:** Our own test of [the fix for a host's own calls](../own-calls.md). 0.6.0 has it too.
- **Promise:** C1, N25, N27.
- **How it showed:** A container behind a bridge had five calls open to a service. Its host then got that service's address, and reset all five. New calls hung, or reached the host's own server if its pool had 0%.
- **Cause:** The kernel forwards no packet to or from one of its own addresses.
- **Fix:** Such packets get [a mark that passes the local table](../own-calls.md#containers).
- **Test:** `tests/finds/own_calls/test_own_calls.py`.
