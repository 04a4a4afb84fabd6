# XDP follows the host's routes

**The problem.** XDP swapped a frame's MAC addresses and sent it back. A model tester found three networks where no phone connected: a public link that does not route the fleet,
a VLAN whose tag the card strips, and a client on the balancer's subnet. With its address on `lo`, a balancer got no XDP at all. A bitmap of backends that lay "elsewhere" had patched one earlier case of the kind.

| Option | Verdict |
| --- | --- |
| More cases in which XDP passes the frame up | Not built. It cannot see a stripped tag, and leaves common networks to the threads |
| `bpf_fib_lookup` for each packet | Not built. It adds a route and a neighbour lookup to each packet, and names the VLAN's device, which XDP cannot send by |
| The kernel's function that reads a stripped tag | Not built. Linux 6.1 lacks it, and it needs a program for each device |
| The process copies routes and neighbours into a table | Chosen |

With one card and one router, the program reads one word where it read the bitmap. Other hosts pay a call and one cache line. Neither was timed.
The table is keyed by the next hop's address: keyed by backend, it would address a new detour's packets to the backend's own MAC until the next round.

BFD answers cannot follow a route, since a router may have one link-local address on several VLANs. On a card with VLANs a thread brings each session up, and XDP answers once all are known to be on one.

**Sharing a host.** A routing rule cannot tell a router's packet from one that the gate has unwrapped: both come by one device, for a local address. A filter after the gate's can.
The gate attaches it, because only the gate can do so before the address becomes local; in any gap the kernel would reset other backends' connections.
The first version diverted the gate's own health probes too, and the backend read as blocked.

While that gate's process is down, some phones hang. We infer that they are those whose packets the host's own threads send, which go by `lo`, where the gate has no filter.
A filter there was not tried: a packet on `lo` keeps its route, which would be of the wrong family for an IPv6 phone's.

**A cable that was put back** once cost a virtual uplink its program. We infer that frames dropped just before the link returned were counted against it, so the first look after that now judges nothing.

**A late attach** asks for a withdrawal as a host's partial fault does, so the fleet's one rule decides whether the balancer can be spared.
