# A filter that the manual leaves behind drops every reply of a backend whose gate is gone

- **Found by:** A model tester, on 12e1dfc, by reading which filters a gate attaches.
- **Promise:** K7.
- **How it showed:** A backend's replies left by a second link. After the steps of "Take a gate away", with the service's address on `lo` and a direct route to it, none of 10 phones could connect. With the second link's egress filter deleted too, all 10 were served.
- **Cause:** `Wiring::tend_other_devices` (`src/daemon/gate/host/host_setup.cpp`) attaches `hover_gate_net` at priority 6082 to every device that replies leave by. Step 4 removed only priority 6080, from one device. The guard keeps the tables alive, takes each packet from the service's addresses, and asks for its route in the name of `hover0`, which is gone.
- **Fix:** Step 4 removes the guard from every device (b58c1e7).
- **Test:** `tests/finds/host/test_guard_outlives_its_gate.py`, which runs that step from the manual.
- **Status:** Fixed.
