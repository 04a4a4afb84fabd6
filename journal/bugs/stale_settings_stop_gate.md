# A gate checked its host against settings that no longer held

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After IPv6 was taken from the service and the host, the gate would not restart, and 15 of 30 unstamped phones hung.
- **Cause:** The check went by `fleet.toml`.
- **Fix:** It goes by the settings in force, and ends only a gate that succeeds none. See [gate-outlives-its-host.md](../gate-outlives-its-host.md).
- **Test:** `tests/finds/changes/test_stale_settings_stop_gate.py`.
- **Cost:** A first gate loads its programs, unattached, before it checks the host.
