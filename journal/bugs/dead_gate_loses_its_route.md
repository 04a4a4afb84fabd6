# IPv6 connections wait for a dead gate on a host that ignores dead links

- **Found by:** A model tester, on a1c4764.
- **Promise:** C3.
- **How it showed:** With `ignore_routes_with_linkdown=1` and the gate's process killed, 5 of 5 IPv6 connections hung, and 5 of 5 IPv4 ones were served. Without the setting all were. `hover doctor` names the setting, but the gate starts on such a host, and neither the manual nor `gate-sysctl.conf` mentions it.
- **Cause:** `hover0` has a carrier only while the process holds it open, so the kernel passes over the route in table 6080. An IPv4 reply then takes the default route, where the gate's second filter catches it. A backend whose replies go to the routers in UDP needs no IPv6 route, and this one had none.
- **Fix:** The gate clears the setting on its own device, which is the only one that IPv6 reads. `hover doctor` still names it, since setting it for all devices while the gate is down would bring the fault back.
- **Test:** `tests/finds/host/test_dead_gate_loses_its_route.py`.
