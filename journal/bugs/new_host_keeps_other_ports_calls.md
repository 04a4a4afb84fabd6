# A host that has yet to be added keeps its calls to other ports

- **Found by:** A model tester, in seed 61028 of `services_check.py`, where two removed hosts came back with empty disks.
- **How it showed:** A second service had the default address, on another port. A host that had yet to be added called it, and reached its own listener.
- **Cause:** A gate with no set takes the default address, and sends the fleet only the calls to the ports in `fleet.toml`. Nobody polls it, and `Member::ask_for_news` asks for nothing until it has a set.
- **Test:** `tests/finds/own_calls/test_new_host_keeps_other_ports_calls.py`.
- **What we tried:** [A gate with no set asks for one](../experiments/new-gates-ask-for-the-set.patch). The test then passed, as did 50 seeds of the simulation. A first form failed, since no node announces its copy to a request that names no version.
- **Status:** Fixed, since [the address is no longer local](../own_calls/foreign-address.md). Before that: Open. The patch leaves the gate's first 5 s, and any time without a controller. It also gives every spare host a copy of the set, which can count in a recovery, and no test on a real fleet has tried that.
