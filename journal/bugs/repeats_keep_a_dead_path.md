# Repeats that were 3.2 s apart kept to one dead path

- **Found by:** The simulation, with `--sick-paths` at seeds 57 and 8000081, after an unrelated change of timing.
- **Promise:** N1.
- **How it showed:** A call waited over 10 s. In seed 57 it took a detour, and 3 of the 16 paths to the relay were dead.
- **Cause:** While delivery is unconfirmed, a flow moves on by one path every 0.2 s, so it was back on the same one after 3.2 s. That is TCP's shortest timeout doubled four times, and the simulation's longest. The five SYNs' times fit paths 9, 14, 8, 8 and 8, which were the dead ones.
- **Wrong guess:** That the balancer flapped between the detour and the lossy way. The trace names the next hop before the remedy for a sick path is applied, and that remedy held throughout.
- **Fix:** Each lap of the paths ends by skipping 4, 3 or 2, in rotation. Only the counter that the process writes has changed.
- **Test:** `Paths.ARepeatLeavesTheLostSegmentsPathThoughItsTimeoutHasDoubled`, which failed at 3.2 s.
- **Left:** A repeat can still meet another dead path, since [the way to a relay is not measured](way_to_a_relay_is_not_measured.md).
