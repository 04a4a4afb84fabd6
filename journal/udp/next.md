# UDP and QUIC: where they stand

Read [offers](offers.md), [records](records.md) and [the manual](../../docs/udp.md) first.

## Measured

All on three cores of a machine whose load was over 100, and before replies [took the host's own routes](../gate/direct-replies.md).

| What | Target | Result |
| --- | --- | --- |
| `quic-rebinding.toml`, at full size | Nothing broken | 99,968 QUIC clients and 25,000 of TCP. 33,431 were rebound, and none broken. The longest wait was 2.1 s, and 0.3 s at p99.9 |
| `hover-sim --udp --seeds 100` | No failure | None, in 3,223 connections. That was before claims carried numbers |
| A known packet in XDP (`hover-lab bench --only quic`) | At most a tracked TCP one | **Missed.** 1.04 and 1.25 times, in two runs: 358 against 344 ns, and 291 against 233 |
| A datagram and its echo on a backend | 1.2 times a decapsulator | **Missed.** 1.68 and 1.62 times |
| TCP's cost | Unchanged | Not measured. With no UDP port, XDP's short path is as it was. A gate's exit makes one more map lookup for the host's other packets |

## Next, in order

1. **Find the backend's cost.** No profile has been taken of that row alone. A datagram meets TCP's short path and TCP's parser before its own, in both directions, and takes the desk each time. An unconnected socket also walks the routing rules for each datagram. Try a short path like `routine.hpp`.
2. **Decide on `follow_usual_udp()`.** Without it the ratio was 1.20, in one run, so it has shown no gain. Time it on a quiet machine, and delete it if that holds. Compare TCP's rows with 0.6.1's then too.
3. **Containers and Kubernetes.** `find_udp_state()` is null in the endpoints' programs. `hover_udp_1` can be a slot's map as it is, and the rows can be a slot that stays empty until they are needed. Target ports need a rewrite in both directions. Until then a pool of endpoints serves no UDP port.
4. **A host with both a balancer and a gate** diverts every packet for a service's address before netfilter, so its own UDP servers get none. `divert.bpf.cpp` needs the doors.
5. **The deadline tells nobody.** ICMP "port unreachable" would move Chromium in 0.5 s, and not 7.
6. **`[quic]` should be a setting of the port,** in the signed set. It has only been tried with a stand-in, since no packaged server writes such IDs. Try Envoy or MsQuic.
7. Caps, spread drains, rebalances, the limit on each source, `hover explain` and the metrics of opened and closed connections know only TCP.

## Not tested

- A host's own datagrams to a service's address, and replies that are relayed or sent in batches by the host's own routes.
- UDP GRO on a backend's card.
- A plain flow's loss when its claim is missing. Unproven flows are claimed at 5,000 a second at most.

## Traps

- `XdpView::find_claim()` ignores its argument. `UdpView` searches.
- Linux 6.12 forgets a spilled 32-bit counter, and then reports an infinite loop. The table's outer loops count in 64 bits.
- Caddy 2.11 gets a quic-go client's packets from a third new port, but goes on answering the second. We did not find out why, so the test rebinds twice there. Its rows are skipped with Debian's Caddy; conda-forge has a later one.
- Chromium probes from another socket after a short loss. A test's NAT must give that one a port of its own.
- A tunnelled backend may have no IPv6 route, and then a wildcard socket cannot reply at all.
