# A draft for real networks

`experiments/real-networks.patch` runs XDP on every uplink, sends by the host's routes with their VLAN tags, and lets a gate share a balancer's host.
It holds its own tests, manual page and account of the options. Those tests passed, but the patch has not been merged with later changes to the XDP program, and its cost per packet was not timed.
