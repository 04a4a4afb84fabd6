# Passing a firewall's reverse-path check

## The problem

A rule such as `fib saddr . iif oif missing drop` asks for the route from the service's address to the client, and wants the device that the packet came by. The gate's rule leads that question into `hover0`,
so [every IPv4 client was dropped](bugs/reverse_path_rule_drops_phones.md). The firewall must get the host's own answer, while TCP gets `hover0`. So must the lookup under which Linux files a path's MTU, which has no ports either.

## Options

| Tell the questions apart by | Result |
| --- | --- |
| The source port, as for IPv6 | Broke path MTU discovery in every run |
| The protocol (`ipproto tcp`) | Tried in a bare namespace on Linux 7.3. The firewall's question names TCP too, and the packet was dropped |
| Nothing: a next-hop group that names both devices and uses one | Worked in a bare namespace. Every reply would depend on objects that a network manager may remove, and the operator's rule would pass any source |
| **Whether they see a route whose link is down** | Works |

## The decoy

Netfilter looks up with `FIB_LOOKUP_IGNORE_LINKSTATE`, and TCP does not. The gate makes a TUN device, `hover-decoy`, that nobody holds open, so it never has a carrier. Its table routes both halves of IPv4 there,
which outranks the default route into `hover0`. Its rule has `suppress_ifgroup` for the decoy's group. So the firewall finds the decoy, is passed on to the host's own tables, and judges by those, as its author meant.

No reply depends on the decoy. Without it a host is as it was under 0.5.0. If its routes came alive, replies would take the host's own routes, where the gate's second filter stamps them.

It costs one more device, and a step back in the table for each IPv4 route lookup, which was not measured. The `rp_filter` sysctl does not look up that way, so it must still not be 1.
