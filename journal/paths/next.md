# Overload and networks: what is next

Read [congestion](congestion.md), [stalls](../health/stalls.md), [real networks](real-networks.md) and [other routers](../withdrawal/other-routers.md) first.

## Left, worst first

1. **An endpoint's node may take clear tunnels against an inbound IPsec policy.** The check is in `open_tunnel`, by the host's own `GateLocal`. Nobody has tried it with endpoints.
2. **Under an outbound policy a gate drops its bounces, and relays no replies** (`may_tunnel_in_clear`). Call `send_by_kernel` at those two places. Their source is the host's own address, so `hover0` needs `accept_local`.
   Knocks under ESP reach the process, which does not answer them. Run `test_clients_are_served_through_esp` on Debian's kernel; it has never run.
3. **A stall starts trials,** and on a small link those draw detours. Skip the trial when the missed poll is answered late. Then run `congestion/mixed` several times.
4. **Not run:** `calm`, `alarms`, eight of `grey`, the long tests of `tests/finds/paths` and `withdrawal`, any mixed fleet under load, and any fleet above eight balancers. The simulation has no rate limit; `tests/unit/balancer_congestion_test.cpp` models one.
5. **Both UDP ports are still fixed,** and one address still holds one role. They are one job: 36 files use `data_port` or `control_port`, and a channel knows a node by its address alone.
   Give each role its own pair of ports in the set, behind the set's level. Until then three hosts make a fleet only with an address for each role.
6. An idle balancer takes 2.5% of a core. Let the control thread sleep between deadlines, and let the repair thread skip a round in which `RouteWatch` heard nothing.
7. Controllers still log each silence of a stalling gate. `bad_checksum` is not traced.
8. Smaller: DSCP on control messages, drivers that drop the carrier at each swap of a program, an error in `NLMSG_DONE`, a check of `rx-flow-hash` in `doctor`, and an address that nobody announces reading `open`.
9. Two rare simulated failures with `--deaths`, on builds that have gone. One kept a detour to a backend that crashed 0.3 s after its blocked port had opened; a silent gate keeps its last way on purpose, so the check may be wrong.
   In the other, a balancer was never ready again for "the link from its router loses many packets". It is not traced; such a balancer stays out for 30 s.

## Traps

- `hover_balance` has 256 bytes of stack, and Linux 6.1 allows not one more. Run `tests/system/test_bpf_stack.py` after any change.
- The lab's floods go past its nftables rules on their way to a balancer, so an inbound `limit` there does not see them.
- `limit` is a token bucket. It drops a burst's tail, so polls and probes lose far more than clients' packets do.
- In congestion a peer's word comes late. Never let a remedy depend on hearing "no room" in time.
