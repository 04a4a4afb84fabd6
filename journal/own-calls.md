# A host that calls a service whose address it has

A gate makes a service's address local, so that servers can bind it and the kernel takes phones' packets. Linux then also keeps
the host's own calls to that address, on every port. With one service that was harmless. With pools, testers saw
[a write committed on the wrong server](bugs/shared_address_call_meets_wrong_pool.md), and
[20 of 20 open calls reset](bugs/new_address_resets_hosts_own_calls.md) by the split that the manual recommends.

Only the chosen option was built. The others were judged by what we know of Linux's routing.

| Option | Verdict |
| --- | --- |
| Refuse to share an address between pools | It breaks a documented use, and does nothing for open calls |
| A routing rule ahead of the local table | With two rules at priority 0, Linux puts each later rule that names no priority at 0 too, in reverse order. That would break tools such as `wg-quick`. IPv6 would still pick the service's address as the source, and replies would need `accept_local` on the uplink |
| Keep the address out of the local table | An IPv4 server could no longer bind it |
| Translate the source in a filter on the loopback | No routes to keep. But a translated port can collide with an older call's, ICMP errors need translating, and every such call breaks when the address goes |
| **A filter on the loopback, and a local route that names the source** | Chosen. No packet is changed, so a call outlasts the address's coming and going |

## How it works

`Tenancy` lists the *far doors*: the ports, at the host's addresses, to which the fleet sends this backend no phones. That
includes a pool with 0%, and every door of a gate that is no member. An address with a far door gets a local route whose source is the host's own address.

The filter (`src/bpf/gate/own_calls/own_calls.hpp`) sends a SYN for a far door out by the main table. It does the same with any other
segment whose far end is not on the host. So calls that were open before the address came need no list.

A reply has one of the host's own addresses as its source, which IPv4 and a firewall's reverse-path check both refuse.
The gate hands it to the loopback instead, and only if a socket has that very 4-tuple. So only `lo` gets `accept_local`.

## What went wrong on the way

- IPv6 calls hung at first. Linux gives each IPv6 address a route in the main table too, and the filter's lookup found that. The gate now removes it.
- Only the kernel's own IPv6 route can have metric 0, so ours counts only once that is deleted. The kernel adds it late, and a call that started in between had the service's address as its source. [Two more routes](bugs/new_ipv6_address_breaks_calls.md) now cover that time.
- The far doors of an address that had gone stayed in the map, and stopped a container's calls. A new test showed that.
- A model tester then found five faults in it, mostly because calls to the host's own server had a new source. They are about [those calls](bugs/calls_to_own_server_pass_for_phones.md), [the readiness check](bugs/ready_check_asks_another_backend.md), [narrow ways](bugs/own_calls_hang_on_a_narrow_way.md), [link-local hosts](bugs/link_local_host_loses_ipv6.md) and [going back](bugs/older_gate_leaves_own_calls_hanging.md).

## Containers

The kernel will not forward a container's packet to one of the host's addresses, and NAT happens only on the way out. The
packet must still meet the host's firewall, and its connection tracking must see the real address, or open calls break.
Only the last option was built.

| Option | Verdict |
| --- | --- |
| Do the NAT in the filter | It would bypass the firewall |
| Swap in a stand-in address while the packet is forwarded | The firewall and its open calls know the real one |
| The same between two nftables hooks | `nft flush ruleset` would end it |
| A `throw` route in the local table, for one DSCP | IPv6 has none, and phones may use that DSCP |
| **Make the one rule for the local table `not fwmark`** | Chosen. There is still one rule at priority 0, and unmarked packets see no change |

A filter on each device that may lead to containers marks a call for a far door, and any segment that has no socket here.
The gate marks a reply that has no socket here. With that mark it cannot be delivered to the host, so the host accepts nothing new.

IPv6 calls hung at first, for two reasons. The gate's rule takes forwarded replies too, so another rule lets them past. And we infer that
masquerading chose the called address as the source, since Linux prefers that: `use_oif_addrs_only` on the uplink ended the hang.

IPv4 refuses a reply whose source is local. The first form set `src_valid_mark`, so that the mark counted in that check too.
A model tester showed that this [silences a transparent proxy](bugs/transparent_proxy_loses_its_upstream.md), so replies now come by the loopback.
The same tester saw `use_oif_addrs_only` move a host's own calls off its address on `lo`. It is now set only on an uplink with a preferred global address, which the host would choose anyway (RFC 6724, rule 5).

A filter needs a qdisc, and [a container's runtime may want its own](bugs/gate_takes_a_containers_ingress_qdisc.md). So only bridges get a filter, and other devices a pinned tcx link.

## A call that lacks its mark

A firewall can replace the mark, and a new container's device gets its program only at the gate's next tick, or
[once the process is back](bugs/new_container_meets_wrong_pool.md). The host's listener then answers. So the gate drops any SYN-ACK
from a far door to a guest. A guest is one whose call is on record, or that no router or fleet's device leads to. It also resets the half-open socket. Without that, 5 of 8 first calls hung for good, since the socket and the firewall's entry held their later SYNs on the host.

With `br_netfilter`, the firewall comes before the gate's filter, and only the reply loses its mark. It is then routed into the gate's device, which passes it on unchanged. We noticed that only because a new test passed without its fix.

Dropping every such SYN-ACK would be simpler. But in a migration an older balancer sends phones to a host whose gate serves none yet.

## What is left

- A firewall that replaces the mark makes containers' calls to far doors hang. No other field that a routing rule can match is both free and writable, and nothing of the gate's runs between the firewall and the routing.
- A container's IPv6 calls hang if they are masqueraded, and the uplink has no preferred global address. With `use_oif_addrs_only` the host's own calls then lose their source, as `test_a_host_with_containers_keeps_its_choice_of_an_ipv6_source` shows.
- [A NAT rule for all local addresses](bugs/published_port_takes_own_calls.md) comes before the gate.
- [IPv6 calls that are bound to a device](bugs/bound_call_hangs_at_a_shared_address.md) fail a firewall's reverse-path check.

## What it costs

One hash lookup for each TCP segment on the loopback, and for each that reaches the fleet's device outside a tunnel. The same for each segment from a container. None of that was timed. The record of
containers' calls takes about 1 MB.
