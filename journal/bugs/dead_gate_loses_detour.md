# A detour was dropped when the gate's process died

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 31 of 60 stamped connections hung.
- **Cause:** A gate that turned silent lost its relay, though its programs ran on.
- **Fix:** It keeps the last way that worked, and goes direct while that relay is out. See [When to withdraw](../when-to-withdraw.md). A cut that begins after the process has died cannot be seen.
- **Test:** `tests/finds/paths/test_dead_gate_loses_detour.py`.
- **Cost:** None.
