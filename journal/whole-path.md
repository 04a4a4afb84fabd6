# What the whole path costs

## The problem

The balancer forwards four times as fast as Katran, but the gate adds 45 times the balancer's share to a packet and its reply. No benchmark showed that: `--only backend` times only handshakes, against a kernel with no tunnel.

## The harness

`hover-lab bench --only whole-path` gives each contender a namespace, an epoll server and 10,000 sockets, half of them IPv6, with a Zipf skew of 0.8. Scripted phones write frames into a veth and check every reply.
The cost is the CPU time of the receive thread, the server and the gate. The contenders take turns, and each ratio is the median of the rounds' ratios to a kernel behind a bare decapsulator.

The *floor* is the roofline. It unwraps, finds the socket, ties the packet to it and rewrites one word of each reply, as any gate must, but judges nothing.

## Where this release began

Three runs of five rounds, on Linux 7.3 and a very busy virtual machine. Single rounds vary by a quarter.

| Times the decapsulator | 0.5.0 | With the fixes and features of 0.6.0 | Floor |
| --- | --- | --- | --- |
| A packet and its reply | 1.57, 1.68, 1.56 | 1.70, 1.65, 1.65 | 1.07, 1.11, 1.05 |
| The same behind a firewall | 1.53, 1.42, 1.71 | 1.51, 1.49, 1.57 | 1.03, 1.06, 1.31 |
| The same at 3,333 a second, with no firewall | 1.51, 1.37, 1.24 | 1.59, 1.60, 1.51 | 1.05, 1.10, 1.04 |
| A short connection | 1.36, 1.27, 1.30 | 1.50, 1.33, 1.39 | 1.02, 1.00, 1.03 |
| The same behind a firewall | 1.93, 1.84, 1.96 | 2.15, 1.97, 2.00 | 1.06, 1.05, 0.99 |
| A download | 1.57, 1.50, 1.76 | 1.63, 1.62, 1.71 | 1.06, 0.98, 1.04 |
| An upload | 1.09, 1.16, 1.07 | 1.24, 1.23, 1.24 | 1.04, 1.25, 0.93 |
| A fake SYN | 0.75, 0.84, 0.85 | 0.82, 0.98, 0.93 | 1.06, 1.12, 1.07 |
| At rest, in ms of CPU a second | 17, 16, 13 | 35, 33, 29 | 2, 4, 1 |

So the release had made nearly every row worse. A gate at rest cost twice as much, mostly for reading each socket every 5 s for its [will](wills.md).

## Where the time goes

A sampled profile put the gate's extra 5 µs for a packet and its reply at about: 1.1 in the kernel's route lookup for the incoming packet, which tying it to its socket forces; 0.7 in the route lookup for the reply;
0.9 in the hop through `hover0`; 0.4 in finding the socket; and the rest in the programs and their helpers.

## What was tried

Each change was timed by itself against the build before it, in three runs of seven or nine rounds on a very busy machine. Figures are times the decapsulator.

| | Before | Stopping early | Before | One lookup of the default route |
| --- | --- | --- | --- | --- |
| A message, its echo and the ACK | 1.55, 1.57, 1.51 | 1.48, 1.56, 1.50 | 1.47, 1.53, 1.58 | 1.33, 1.40, 1.52 |
| The same behind a firewall | 1.29, 1.41, 1.50 | 1.41, 1.54, 1.46 | 1.50, 1.49, 1.48 | 1.40, 1.33, 1.41 |
| A download | 1.54, 1.64, 1.68 | 1.53, 1.47, 1.60 | 1.52, 1.54, 1.48 | 1.41, 1.57, 1.54 |
| The same behind a firewall | 1.62, 1.45, 1.59 | 1.51, 1.41, 1.52 | 1.50, 1.49, 1.44 | 1.42, 1.46, 1.43 |
| A fake SYN | | | 0.79, 0.81, 0.88 | 0.68, 0.71, 0.77 |

**Stopping early lost** (`experiments/gate-stop-early.patch`). A routine segment skipped every step but `deliver`, and a socket with no storage skipped three lookups in maps. We had guessed at 0.1, since an earlier trial with a second parser gained that.
But the gain could not be told from noise, so the skipped steps were not where the time is. Both of the last two columns include this patch.

**Sharing the route lookup was kept.** A cache by destination would do nothing for phones that speak once in seconds. So the process lists the networks that have routes of their own, and every other phone takes the core's last answer,
for one tick of the coarse clock. The kernel still gives that answer, so a new default route is followed within milliseconds. The list is leased for 250 ms, and without the process every reply is looked up as before.
As a function of its own, the search of the list took the programs 16 bytes over Linux 6.12's stack. Hosts gain nothing if they have routing rules, over 24 routes in a family or a default route of several paths, or if the fleet tunnels its replies.
A model tester found that it overlooked IPv6's routes by source. With a default route for each of two services, 937 of 2,800 replies left by the other's uplink. Such a host now shares no lookup, and none did (one run each).

## After those two

Three runs of seven rounds, each on one core.

| Times the decapsulator | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| A packet and its reply | 1.56, 1.56, 1.57 | 1.59, 1.53, 1.49 |
| The same behind a firewall | 1.48, 1.46, 1.45 | 1.62, 1.47, 1.46 |
| A short connection | 1.37, 1.42, 1.42 | 1.66, 1.69, 1.66 |
| The same behind a firewall | 1.60, 1.58, 1.79 | 1.79, 1.72, 2.03 |
| A download | 1.52, 1.47, 1.37 | 1.59, 1.55, 1.44 |
| An upload | 1.23, 1.15, 1.14 | 1.51, 1.15, 1.25 |
| A fake SYN | 0.79, 0.81, 0.80 | 0.70, 0.76, 0.74 |
| At rest, in cores | 0.014, 0.015, 0.012 | 0.028, 0.033, 0.022 |

Only a fake SYN is clearly cheaper than on 0.5.0. A short connection has become dearer since the first table, and reading quiet sockets less often did little for the row at rest, which follows the traffic within seconds.
The gate's [tracepoint](moved-sockets.md#tcps-own-word) runs for every contender's sockets, so part of its cost is in the decapsulator's figure too.

## Profiles of the worse rows

These are from Linux 6.18. A packet and its reply cost 1.47 times the decapsulator's, and no one function had more than 0.05 of the extra 0.47.

| Part | Share, in times the decapsulator |
| --- | --- |
| The gate's own programs | 0.14 |
| Routing, mostly the kernel's lookups for the incoming packet, which pass the gate's rule | 0.10 |
| The hop: a copy of the buffer's head, the redirect and the second transmission | 0.07 |
| Helpers that rewrite, cast and read clocks | 0.05 |
| The rest | 0.11 |

A resting gate's process took 16 ms a second, with 1,000 connections and the two kept changes below. Sleeping, waking and the polls' messages took 5 ms, and the mender's thread 4.
In a virtual machine every wake-up finds cold caches: opening one sysctl ten times a second took 1 ms. That file is now kept open, which was not timed by itself.
So the target of 3 ms is out of reach of any process that is woken 48 times a second.

## Each later change by itself

`--beside-gate` takes several builds, and each row here adds one change to the row above. The first three columns are three runs of three rounds on a quiet machine.
The last two are one run of 21 rounds on a busy one, with 1,000 connections. At rest the decapsulator takes about 1 ms a second.

| Times the decapsulator | A short connection | Behind a firewall | At rest | A packet and its reply | A download |
| --- | --- | --- | --- | --- | --- |
| Before | 1.55, 1.63, 1.64 | 2.16, 2.00, 1.98 | 54, 23, 25 | 1.51 | 1.55 |
| No payload pulled in with the headers | 1.76, 1.61, 1.64 | 2.11, 1.99, 1.98 | 22, 23, 27 | | |
| **A will's sockets read together** | 1.49, 1.55, 1.49 | 2.04, 1.87, 1.90 | 20, 24, 26 | | |
| **Only the SYN cache's used rows swept** | 1.50, 1.54, 1.53 | 2.13, 1.86, 1.89 | 22, 19, 23 | 1.50 | 1.54 |
| Stopping early, again | 1.47, 1.45, 1.53 | 2.16, 1.86, 1.95 | 22, 19, 24 | 1.47 | 1.49 |
| A route pinned to the real device | 1.43, 1.41, 1.47 | 1.88, 1.82, 1.86 | 19, 15, 24 | 1.37 | 1.37 |
| And no redirect there | 1.40, 1.36, 1.40 | 2.02, 1.77, 1.84 | 20, 17, 23 | 1.33 | 1.37 |
| The floor | 1.06, 1.06, 1.06 | 1.05, 1.05, 1.08 | 1.0, 1.1, 1.1 | | |

The two in bold were kept. A short connection had grown dearer because its will read its socket twice, each time by a system call that makes a socket and a buffer of its own. One call now answers a frame full of questions.
The sweep read 12 MB each second. It still does in a drain or a flood, and otherwise every 30 s. Its gain of about 2 ms a second is within the noise of these runs.

We had guessed that reaching for 100 bytes of headers made the kernel copy each reply a second time. Avoiding that gained nothing (`experiments/gate-no-pull.patch`).

## Why replies still hop

A route in the gate's table that leads to the real device gains 0.10, and 0.14 if the filter there lets the reply pass (`experiments/gate-pinned-route.patch`, which is good only for timing).
Unlike dropping the rule, it lets nothing escape by a VPN, since the filter still asks the host's routes. A made-up gateway with a permanent neighbour would keep it from going stale while the process is dead.
But `hover0` also hides the real device from TCP and the firewall, and by our reading each of these would need a special case:

- A firewall may accept only what leaves by `hover0`, and may be loaded while the process is dead.
- A change of the device's MAC address removes even a permanent neighbour.
- TCP would use the card's segments of over 64 KiB, which the gate cannot parse, and its TLS offload, which goes by sequence numbers that a splice shifts.
- Another's tcx program on that one device would hide the only filter.

The gain is under 1 µs a packet, or 0.003 cores on one of Kestrel's backends, and it would still miss the target. A second device of our own with a link header would avoid only the copy, which the profile puts at 0.035.

## A balancer whose driver has no XDP

We had assumed that the kernel's generic XDP gains little over the threads. That was wrong: over veth it forwarded 1.63, 1.51 and 1.46 million packets a second, where a thread did 0.19, 0.17 and 0.15 (`experiments/generic-xdp.patch`).
So no program for traffic control is needed. The balancer does not use generic XDP yet, since it is untested with merged frames, bridges and VLANs.

## What is left

[The last runs](../docs/performance.md#a-backend) put a short connection at 1.52 against 0.5.0's 1.42, and a gate at rest at 0.020 cores against 0.013.
A balancer's SYN flood was only 1.1 times as fast as Katran's in one run, where an earlier build had scored 2.9. Katran's version and the kernel have changed too, and the cause is not known.

Every target is missed. Only removing the hop comes near them: a trial on 0.5.0 reached 1.33 by that alone, but let replies escape by a VPN.

| Not built | Why |
| --- | --- |
| Pin the gate's table to the real device | A dead process leaves a stale gateway, and replies die before any filter sees them |
| Let the rule pass replies on to the host's tables while a TUN device exists that dies with the process | The kernel would end that lease by itself. But a new device is unguarded for a tick, and a spliced segment that escapes has the wrong numbers. Firewalls have also been told that replies leave by `hover0` |
| Answer polls in the programs, merge uploads before judging them, answer SYNs in XDP | Not attempted |
