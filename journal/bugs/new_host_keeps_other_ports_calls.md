# A host that has yet to be added keeps its calls to other ports

- **Found by:** A model tester, in seed 61028 of `services_check.py`, where two removed hosts came back with empty disks.
- **How it showed:** A second service had the default address, on another port. A host that had yet to be added called it, and reached its own listener.
- **Cause:** A gate with no set takes the default address, and sends the fleet only the calls to the ports in `fleet.toml`. Nobody polls it, and `Member::ask_for_news` asks for nothing until it has a set.
- **Test:** `tests/finds/record/test_new_host_keeps_other_ports_calls.py`.
- **Status:** Open, and marked.
