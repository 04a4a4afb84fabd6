# The gate's wiring and cost: where it stands

Read [foreign-address](../own_calls/foreign-address.md), [direct-replies](direct-replies.md) and [short-paths](short-paths.md) first. The last has the figures.

## Worse than 0.6.1, for those who upgrade

- **Going back.** A masqueraded container's calls that 0.7.0 opened on the container's own host hang if that gate returns to 0.6.1. All other calls survive both ways. The marked case of `test_own_calls_outlive_an_upgrade.py` shows it.
- A container that is neither routed nor masqueraded can no longer call its host's server at the service's address. Nor can a host with no route to that address, or while no balancer is up. The changelog has the step.
- A firewall's SYN proxy hangs a family's clients if the host has no route to the service in that family, and health does not see it. The lab's backends have none for IPv6, and that case is now marked. A last-resort route into `hover0` would cure it, if `hover_gate_out` turned what comes by it. But an own call with no source yet must not take that route: IPv4 would give it the service's address, and so the host's own server.
- A host that keeps the service's address on `lo` keeps its own calls, for any pool. The package refuses to upgrade such a host, and the manual says to take it off. `doctor` should say so too.
- A forged segment from the service's address now reaches a host's own call, as it would any client's.
- A fake SYN costs a fifth more, since each answer has a route lookup of its own.

## Left, in order

1. **The lab still tunnels its replies**, so its gates take `hover0` and the long path out, and a large run shows only part of the gain. Make the lab's replies plain. Or let `stamp_routine` serve `hover0` too, and then wrap: that would also serve containers.
   Only the tests on `site_kit`, `routed_kit` and `hosts.Site` use direct replies.
2. **At rest a gate takes 12 to 14 ms a second, against a target of 5.** With no polls at all it takes 3.4: 195 µs for each tick, and 145 for each waking of the repair thread.
   That thread should sleep on its netlink sockets, and look at the rest once a second. It asks nftables twice for each mending (`FirewallWatch`, `FirewallExemptions`), and opens a file and sockets. The backstop's refusals need a quick way to wake it. Periodic socket dumps are untouched.
3. **A connection costs 1.35 to 1.45, against 1.2.** Its segments take the long paths, since the short ones want a byte acknowledged. That also keeps an upload to a silent server on the long path.
4. **A packet and its reply cost 1.16 to 1.20, against 1.10.** Not yet timed apart: the backstop, the guard running twice on the uplink (tcx, then the lasting filter), and the process rereading sockets.
5. FOU is not built, and the merger stays.
6. Bounces and relays are dropped where IPsec covers them. `send_by_kernel` should do for them, but has not been tried there.
7. `TCP_SAVED_SYN` is only documented. `GateTables::is_abandoned` can go. `doctor` checks the rule for replies, but not those for arrivals.

## Not run

- MPLS, SRv6 and IPsec to clients. The emulated Debian kernel has them. The backstop's `is_enveloped` has never fired.
- Real ufw, firewalld and Docker. Their rules were imitated.
- Linux 6.7 and 6.8, of which Debian has no package. Their verifiers may refuse what 6.12's takes.
- The simulation has none of this wiring, nor the short paths. No record of clients has run direct replies under faults or a flood.

## Traps

- A backed-off socket has no route, so do not judge it by `sk_dst_cache`.
- tcx takes `TC_ACT_STOLEN` for "go on". Return `lost`, and let the entry point pass it through `final_verdict`.
- Egress and ingress share one `Desk` for each core. Nothing that holds it may send a frame out at once.
- A SYN proxy's own SYN is routed towards the fleet, and turned at the uplink. So such a host needs a route to the service's address too.
- Linux removes the earliest rule that has all that a request names, so a vague request can take the wrong one.
