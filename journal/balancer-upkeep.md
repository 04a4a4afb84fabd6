# XDP by default, and a balancer that looks after its host

## The problem

0.3.0 set up its host once. After `hover-in` had gone down and up, or the network device had been made anew, or a firewall had begun to drop forwarded
packets, the balancer stayed announced. And XDP was an option, which could leave a program behind on a frozen table for two minutes.
As the default it also meets devices on which it cannot work.

## Mending

A thread asks four times a second whether each address is routed where it should be and the program is in place, and repeats the set-up if not.
We chose that over listening for the kernel's notices: it has no state, and its own repairs do not wake it. It costs 0.13% of a core. It was first
on the control thread, but the kernel answers under a lock that any change of any device holds, and a second's wait there would withdraw the balancer.

A deleted TUN device is reopened under the same descriptors, so the packet threads never know. Giving `hover-bfd` its address back while it was
up left BIRD's session down in one test run, which fits the race in [announcing.md](announcing.md); the link now goes down first.

## A firewall

| Way to notice | Why not |
| --- | --- |
| Read the rules | Several systems, and no way to evaluate them |
| Compare what XDP passed up with what the threads read | Needs XDP, and traffic: a balancer that has withdrawn would never learn of the repair |
| A probe that seems to come from the real device | Needs a further program to inject it, and a source address that filters let by |
| **A SYN from the service's address to itself, written into `hover-in`** | Chosen |

It passes the routes, the forwarding switch and the forward hook, and a strict reverse-path filter. Four lost in a row are a fault, unless the device's queue
overflowed or any other segment of that family came through, so a flood cannot raise it. It is wrong about rules that name the incoming device: it misses
one that drops, and trips on a policy that accepts only from the card. The message names the rule to add. Tunnelling routers' packets are not probed.

## Devices

No real card was at hand. The drivers' rows are from their source in Linux and its mailed patches.

| Device | What it does | What the balancer does |
| --- | --- | --- |
| ena | Refuses if the MTU does not fit a page, or more than half of its queues are in use (`ena_xdp_allowed`) | Says so, and forwards in threads |
| gve | Refuses with LRO, an MTU over its buffer, or more than half of its queues in use (`verify_xdp_configuration`) | The same |
| ixgbe | Refuses with SR-IOV. Rebuilds its rings when it gets a first program or loses its last, but not on a swap (`ixgbe_xdp_setup`) | Attaches at the start, and is not ready until the link is back. A restart only swaps |
| mlx5 | With frames too large for one buffer, gives XDP a first buffer of length 0 (`mlx5e_skb_from_cqe_mpwrq_nonlinear`) | Counts such frames, and if they are the most, says so and forwards in threads. Never run |
| A VLAN, a bridge | Has no XDP of its own, and the kernel silently gives the generic kind (`dev_xdp_mode`) | Asks only for the driver's, and so forwards in threads |
| veth | Loses what XDP sends unless its peer has GRO on | Sees as many drops as sends, says so and forwards in threads |
| veth | Delivers checksums that were left for a card to finish | Passes up a packet whose checksum is its pseudo-header's sum. The test is not loaded for other devices |

XDP used to forbid fragmenting, and nobody acted on the router's error, so a link inside the fleet that was narrower than the configured MTU stalled uploads.
Packets over 576 bytes may now be fragmented, as the threads' always could. The identification is a per-core count plus the flow's hash; the phone's own checksum catches a wrong match.

## Whose program is it?

An option may replace whatever program it finds; a default may not. The kernel tells a program's name only to CAP_SYS_ADMIN, so the balancer starts with that and drops it.
A note of the program's number in the state folder would have missed 0.3.0's program, and an emptied disk.

A program that nobody renews stands aside after 5 s. That is long enough for a restart, and for a router at 3 x 1,000 ms to notice the hellos' end.
