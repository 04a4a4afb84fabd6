# A silent gate's detour outlived its relay

- **Found by:** A model tester, on the fix of [dead_gate_loses_detour](dead_gate_loses_detour.md).
- **How it showed:** The gate's process died, the cut healed, and the relay restarted or crashed. 18 of 22 and 24 of 24 stamped phones hung.
- **Cause:** A balancer whose relay had gone picked any other peer, so two could pick each other. With none left it kept the dead one.
- **Fix:** It sends direct while the relay is out, and by the relay again once that is back.
- **Test:** `tests/finds/paths/test_stale_detour_outlives_cut.py`.
- **Cost:** If the cut lasts too, those phones wait for the relay or the gate's process. Without that process no way can be tried.
