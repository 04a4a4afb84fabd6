# Packets reach a container by a veth of the gate's own

## The problem

The node must get a client's packet into a container, and the reply out, with the service's address on both. Network plugins
drop such packets as spoofed, or track them, or rewrite them. Each does it differently.

## The options

| Way | Why not |
| --- | --- |
| Tunnel to the container's own address | It needs one that balancers can reach. Replies still meet the plugin's check of their source |
| The plugin's veth, with our filters ahead of its own | The order of filters is a race, and ipvlan and netkit have no such place |
| **A second veth** | It bypasses network policy |

The node's program hands over the balancer's datagram whole, with `bpf_redirect_peer`. So the programs in the container see just what a host's see, and have no second way in.
The node's end sends on only frames that those programs have marked, and drops all else.

## Another port

No packet is rewritten. The gate looks the listener up at the target port and assigns it to the packet, and Linux makes the new socket with the packet's own port.
So there is no NAT state to lose, and the table of sockets agrees with the wire.

## A missing namespace

We first left such an endpoint without a gate. But then it could neither say why it was silent nor confirm a drain. Now it gets an empty namespace meanwhile, and no rule has a special case.
