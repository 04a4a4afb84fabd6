# Another program on the fleet's device hides the gate's filter

- **Found by:** A model tester, on a1c4764, by reading the fix of [later_filter_hides_gate](later_filter_hides_gate.md).
- **Promise:** C1, H4, L11.
- **How it showed:** A program that only returns `TCX_PASS` was attached by tcx to `eth0` of a backend, and 12 of 12 open connections hung. With `TCX_NEXT` all were served. `tc filter show` does not list such a program, and it has no priority that an operator could raise.
- **Cause:** tcx programs run before every filter, and any verdict ends the list. `has_filter_before` (`src/os/net/traffic_control.cpp`) lists only filters, so `Wiring::overtake_filters` does nothing. The kernel sends no netlink notice of a tcx attachment, so `Wiring::mend` would not look again either.
- **Fix:** When a phone's packet reaches the process and not the filter, the gate looks again, at most every 5 s, and puts its program before any other tcx program.
- **Options that lost:** Asking the kernel twice a second takes its network lock on every backend, all day. Always going first would take packets from a firewall that leaves the verdict to the filters.
- **What is left:** The attachment ends with the process. A tunnelled packet that comes in fragments also counts as missed.
- **Test:** `tests/finds/host/test_tcx_program_hides_gate.py`.
