# A detour does not avoid dead paths to its relay

- **Found by:** Reading. 0.6.0 has it too.
- **Promise:** N1.
- **How it showed:** Each of two balancers was cut off from one backend, and a quarter of the paths from one to the other were dead. 33 of 600 clients were late or unanswered. With one cut only, none was.
- **Cause:** Only gates [count what arrives by each path](../measured-paths.md).
- **Test:** `tests/finds/paths/test_way_to_a_relay_is_not_measured.py`.
- **Status:** Open, and no fix has been built. Balancers would have to count one another's packets too.
