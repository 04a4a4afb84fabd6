# What XDP must not do for itself

XDP imitates the host's routing. Each fault here was a place where the imitation differed. Each test in `tests/system/test_real_networks.py` failed on 0.6.1.

## A gateway that nothing tested

XDP pinned each backend to one of a route's gateways, by its address. Polls and probes go by sockets, where the kernel hashes. So a switch that answered ARP and lost packets hung clients for good.

| Option | Verdict |
| --- | --- |
| The path's number picks the gateway, and probes are forced the same way | Threads and polls would each need a raw way out. Not built |
| Ask the kernel which hop it picks for each path's first port | Built. Whatever probes measure is then what XDP does, under any hash policy |

It costs 16 questions for each backend behind such a route. They are asked again when the route's hops change, and for 16 backends in each round, since a change of the hash policy gives no notice.
XDP no longer prefers the card that a frame came by, so with two cards about half of the packets are redirected. That cost was not measured.

Keeping the path across the look-up took 24 bytes of stack, and Linux 6.1 and 6.12 refused the program. The look-up now finds the path again.

## Sixteen ports

A fabric hashes each port by itself, so only single ports can be measured and avoided. A card needs many. Each path therefore has 256 ports while nothing is lost, and one during a trial or a fault.
A dead link that none of the 16 first ports takes shows in no trial, so three unexplained losses narrow the way for a minute.

With 5,000 flows from each of three balancers, and a modelled card of 64 queues, the fullest had 2.76 times the mean in 0.6.1 and has 1.27 now (medians of five keys). Most of what is left is the sample's own noise.
Threads still send from 16 ports, since each takes a socket.

## IPsec

XDP sent in the clear against a policy, and the gate unwrapped before the kernel checked one. Both now list the policies in each round of repair, and leave to the kernel whatever one could cover.
Priorities, marks and exempting policies are not weighed: a wrong guess then costs speed, and never a leak. A policy for other hosts changes nothing.
The tests use policies with no keys, under which nothing may pass. The one with real ESP needs Debian's kernel, and has not been run.

## A floating address

keepalived makes the service's address local, so the kernel reset every packet that XDP passed up for a lookup.

| Option | Verdict |
| --- | --- |
| Withdraw, or take the local route away, once it is noticed | Up to 0.25 s of resets, and without the route the host answers no ARP. Not built |
| A routing rule ahead of the local table | It must spare ARP and neighbour discovery, and gates edit the same rules. Not built |
| An ingress filter that asks the routes for each packet | Built. It has no race, and does nothing while the address is forwarded |

Giving a device its first filter drops what the host sends for some milliseconds. A virtual link then seemed to lose all that XDP sent, and one test lost its XDP. The filter now comes first.

## A card without headroom

The program counts failed calls of `xdp_adjust_head`, and the balancer takes it off a card where they outnumber the packets forwarded. The counts are for all cards together, so this works only with one.
