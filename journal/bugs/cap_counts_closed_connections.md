# A cap turns phones away from a backend that is far under it

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, N12.
- **How it showed:** 24 clients fetched from nginx under a cap of 100. In 10 s about 210 calls waited a second or more, and about 60 were reset.
- **Cause:** Only the process gave back a closed connection's place, once in 100 ms.
- **Fix:** The programs give it back as they see the connection end. See [still-connected](../still-connected.md).
- **Test:** `tests/finds/placement/test_cap_counts_closed_connections.py`.
