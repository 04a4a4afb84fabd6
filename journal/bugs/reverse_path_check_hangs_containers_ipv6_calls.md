# A reverse-path check hangs a container's IPv6 calls

- **Found by:** A model tester.
- **Promise:** C1, N27.
- **How it showed:** Behind firewalld's default rule, a split hung 10 of 10 open calls to another pool.
- **Cause:** The replies' source is one of the host's addresses, and in IPv6 their mark did not pass the local table.
- **Fix:** It does. A check that leaves out the mark still drops them, and has a marked test.
- **Test:** `tests/finds/own_calls/test_reverse_path_check_hangs_containers_ipv6_calls.py`.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md).
