# Routers other than BIRD

## Showing readiness to FRR

FRR announced the route into `hover-in`, which outlives the process on purpose.

| Option | Verdict |
| --- | --- |
| Routes in a table of their own | The kernel's route into `hover-in` would beat an imported one in FRR 8.4. By reading; not built |
| Move that route to the local table | A gate on the same host relies on it. Not built |
| The service's address on a device | The host could no longer call the service. Not built |
| The address as a *peer* on a device that dies with the process | Built. FRR takes a peer for a connected route, which beats all others there, while a metric of 4096 makes it lose in the kernel |

A process that is frozen whole cannot take the peers away. The routers' BFD covers that.

## `/ready`

It says what BFD would, from the server's own thread. A balancer leaves only to peers that get traffic, and keepalived's standby gets none. So a check with `?router` counts as a session.
A plain check does not, or a monitor would make an unrouted balancer pass for routed.

## Slow BFD

A router's detection time is *our* multiplier times the interval. We copied its own, so 5 × 3 s took 15 s. Now it is at most 3 s or two intervals. Real BIRD, set to 9 × 1 s, shows a timeout of 3 s.
The lease of a frozen balancer, the wait at a stop, the wait before a card restarts and the sign of being routed all follow the slowest session. No test crashes a host behind a slow router.

## An idle balancer

It walked the machine's TCP table four times a second to find BGP sessions. It now asks for known sessions by their addresses, and gives the search 0.5% of a core.
With three gates, over 10 s on a busy machine, the repair thread fell from 1.6% of a core to 0.75%. The whole process took 2.5% (2.8% in 0.6.1), which misses the aim of 2%.
The control thread has 1.5% of that, for 100 ticks a second. This machine's table was small, so the 11 to 20% that was reported did not show.
