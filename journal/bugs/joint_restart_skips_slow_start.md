# A server that restarts with its gate gets no slow start

- **Found by:** A model tester, in the fix that has gates time their slow starts. 0.6.0 did not have it.
- **Promise:** N22.
- **How it showed:** With `--slow-start-s 600`, a gate and its server were restarted together, and the server was away for 2 s. After 20 s it got 216 of 400 new clients, where about 26 were due. When only the server restarted, it started slowly.
- **Cause:** For its first 3 s, `Warming::follow` ignores a look that finds no server, and keeps its predecessor's word. By reading, a restart of the server while the gate's process is down is missed too.
- **Fix:** A look that finds no listener counts at once.
- **Cost:** None. A server that stops and starts wholly while the gate's process is down is still missed.
- **Test:** `tests/finds/placement/test_joint_restart_skips_slow_start.py`.
