# A host that had been suspended misjudged two time limits

- **Found by:** CI, in the five tests that run a lab on three machines, each with a monotonic clock of its own.
- **How it showed:** The controllers had a quorum, and acknowledged no change for 60 s.
- **Cause:** `now()` counts the time that a host is suspended, and `Instant::clock::now()` does not, but both give an `Instant`. A request's patience was reckoned by one and judged by the other, in the client and in the server. A controller that had ever been suspended for over 5 s would have refused every command's change, and a command on such a laptop would have promised to wait for hours. The twin: a gate compared the end of a quorum's word with the wrong clock, so on such a host it did not stop a batch of resets in time.
- **Fix:** All three read `now()`. Only Beast's own timers use the other clock.
- **What is left:** The two clocks still share one type, because the lab sleeps on such times.
- **Test:** `tests/system/test_lab_commands.py`, those that use `run_on_three_machines`. For the gate, `tests/finds/drain/test_paused_gate_resets_after_undrain.py` under `unshare --time --boottime 1000`, which CI does not do. Before the fix it showed 12 late resets.
