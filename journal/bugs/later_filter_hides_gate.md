# Another traffic-control filter hides the gate's

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** C1, H3, H4, L11.
- **How it showed:** `tc filter add dev eth0 ingress prio 1 protocol ip u32 match u32 0 0`, ending in `flowid :1` or in a redirect to `ifb0` as ingress shapers do, was run on a backend. It drops nothing, yet 20 of 20 open connections hung. `hover status` blamed a firewall for IPv4, and said that all three backends served IPv6, where 21 of 60 new phones never connected. At priority 49152, and on plain Linux, every phone was served.
- **Cause:** The gate's filter has priority 6080 (`src/daemon/gate/host/preflight.hpp`), and `Wiring::attach_filters` checks only that it is there. A filter before it that gives any verdict ends the list, also for the datagrams that the process passes back. The IPv6 probe comes in as IPv6, and so misses a filter that catches the tunnel's IPv4.
- **Fix:** While another filter comes before its own, the process also runs the program by tcx, and logs the fix. Attaching by tcx alone was rejected: `tc` could not remove it, and it would hide the filter of a release that one went back to.
- **Test:** `tests/finds/host/test_later_filter_hides_gate.py`.
- **Cost:** **What is left:** that attachment ends with the process, so on such a host connections wait while the process is down.
