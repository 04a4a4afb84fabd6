# A gate that was serving refuses to start again

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** C3, P9, I7.
- **How it showed:** `hover settings` added a port on which a server listened with Multipath TCP. The gate named that, and went on serving the first port. After a restart it stayed down, and 11 of that backend's 27 unstamped phones hung at the next rehash. With a plain listener all 60 phones were answered.
- **Cause:** `GateDaemon`'s constructor (`src/daemon/gate/gate.cpp`) throws on a `multipath_listener` at any port, which a running gate only reports.
- **Fix:** Only a gate that succeeds none refuses its host. See [gate-outlives-its-host.md](../gate-outlives-its-host.md).
- **Test:** `tests/finds/changes/test_added_port_stops_gate_restart.py`.
- **Cost:** None.
