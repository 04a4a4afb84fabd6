# A service's address that is not the host's own

## The problem

Until 0.6.1 a gate made each service's address local, and Linux keeps every call to a local address. [The earlier design](../own-calls.md) undid that one case at a time:
a list of "far doors", a filter on the loopback, one on each container's device, two marks, a changed first rule and two tables of translated calls. Thirteen marked
test cases still failed. In four, a call reached the wrong server or a draining one: behind Docker's rule for a published port, while the gate was paused, before it had a
backend set, and just after a drain. They had one cause. The *host* decided where a call went, by what its gate had last heard.

## The choice

The fleet decides. The address is local only for packets that come in by the fleet's devices, so an own call leaves like any client's.

| How to tell the fleet's packets | Verdict |
| --- | --- |
| A mark, set by the gate's filter | A firewall that clears or restores marks would drop every client |
| A tunnel id, which no firewall touches | BPF can set only a *sending* one, and input routing ignores that (by Linux's source) |
| Redirect them into a device of our own | A second pass through the stack, and firewalls' zones would change |
| **A rule for `iif UPLINK`** | Chosen. It costs nothing on a socket's cached route |

| How to keep the address from own calls | Verdict |
| --- | --- |
| Keep the local route, and hide it with `suppress_ifgroup` on the first rule | `bind` and ufw would work untouched. But `addrtype` reads the local table directly, so Docker's rule would still take calls to the wrong server |
| **No local route** | Chosen. It needs `ip_nonlocal_bind` and an exemption in ufw's chain. If either is missing, clients are refused and health says so, which is the lesser harm |

IPv4 sends only from an address that some device has, so that stays on `hover0`. The kernel adds a local route with it. A `throw` route, put there first, hides that until it is deleted.
IPv6 has the address on no device, which also ends the trouble with its choice of a source.

## A call that comes back

The fleet may choose the caller's own backend, and with one backend it must. The host's connection tracking then meets both ends of one connection.

| Option | Verdict |
| --- | --- |
| Treat it as any client | A splice gives one tracked connection two sets of numbers. A masqueraded call's returning SYN clashes with its own entry, and gets another port |
| Bounce it to another backend | A pool of one could not call itself |
| Decide on the host, by a lease | That is the old fault, with a shorter window |
| Give it a stand-in source | Claims, stamps and lookups would all need translating, and the server would see a false address |
| Undo the NAT on the returning SYN | It needs conntrack's private structures, and fails for a call that a rule has turned to the service |
| **Make the caller repeat its SYN, and turn that into the loopback** | Chosen |

The gate answers the returning SYN with an unacceptable ACK, as a half-open peer would (RFC 9293, 3.5.1). Since 5.6, Linux then repeats its SYN after two ticks. The repeat is turned as it leaves the uplink,
with its tracking entry still attached, so the host's NAT applies as it does to any call. Later segments are turned if a socket here owns their numbers. No cookie, stamp or splice is involved.
A caller that is not Linux waits for its own timer.

`bpf_redirect_neigh` to the loopback is the one redirect that both keeps the tracking entry and replaces the route. A rule for `oif lo` makes that route local.

Early demultiplexing ties a packet to its socket before routing, and Linux forwards no packet that is tied. That hits a container which is not masqueraded, so the gate turns it off on a host where it has seen one.

## What it gave

All thirteen marked cases pass. Three tests went with the mechanism that they pinned: two held that a forged segment from the service's address is refused, which no client of a service can ask, and one expected a call to hang.

A second model read most of the changed tests. It found one stricter and five as strict, and two real losses, both by design and now in the manual.
A container that is neither routed nor masqueraded cannot call the service, and a backend no longer drops segments from the service's address as martians.

## Going back

0.6.1 does not restore an IPv4 local route, and does not know the new rules. `going_back.sh` does both once its filter is on the loopback, and the package arranges that.
Its filter for containers looks for a socket with the container's own address. So it sends to the fleet those calls that were opened here after masquerading, and they hang.
