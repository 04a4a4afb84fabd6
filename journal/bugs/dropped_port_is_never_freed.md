# A dropped port stays its service's for good

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** `service add` refused a port that another service at that address had dropped, even by force.
- **Cause,** by reading: `check_apart` counts closed listeners, and `edit_ports` forgets one only when 16 are carried.
- **Test:** `tests/finds/clients/test_dropped_port_is_never_freed.py`.
- **Status:** Open. No fix has been tried.
