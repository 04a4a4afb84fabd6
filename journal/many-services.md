# Many services in one balancer

## The problem

A second address needed a second fleet, and a pool was whoever listened on the port. A balancer had one table, one set of
flood budgets and one notion of a backend's share.

Backend ids, polls, claims and lookups stay one for the fleet. Only three things differ by service: which doors are served,
the flow's hash, and the table that places SYNs.

## The hash

A flow's hash left out the address called, and the default service's hashes cannot change under open connections.

| Option | Verdict |
| --- | --- |
| A key for each address | Each of some 40 callers would have to find the key, and every question would need a new field for the address |
| A 32-bit name for the address in `Flow`, hashed as one more word | It fits `Flow`'s padding, so no caller changes. It costs a branch and a round |
| The same name, in unused bits of SipHash's last word | Chosen. It costs one XOR, and the default addresses' name is zero |

Two things went wrong. The larger `Packet` took the gate's stack to 528 bytes of Linux 6.12's 512. We blamed the branch, but
removing it saved nothing, and hashing in a function of its own did. The name also made each ailment five bytes longer,
so a full answer to a poll overran its datagram. An old test of the widest messages caught that.

## The tables

Each pool has a Maglev table, from 61 slots up. They lie side by side in the two buffers that the default pool already had,
so one word still swaps them all. Only a pool that has changed is rebuilt. A table for each listener was not built: a
split would be exact only to a slot, and every change to a pool would rebuild up to 16 tables.

A split draws the pool from the flow's hash, so a SYN's copies and bounces draw the same one. Every choice is checked against
the backend's present pool. A stale table therefore costs another attempt, and never sends a SYN to another service's host.

Pools in a split are ranked by health as backends are. Otherwise a dead canary would refuse its 5% of the phones. The price
is that a canary gets every new connection if all the other pools are ill. A pool with 0% never gets any.

## Floods

Budgets for each of 1,000 services would each be too small, or add up to too much. There are two sets instead. Every 100 ms,
if some service has over 5,000 SYNs and unknown packets a second, those with under a quarter of its load move to the second
set. When SYNs must be shed, the room is shared so that only the services with the most lose any.

Fragments and second looks at silent gates still have one budget each. No budget can share a link or a core that is full.

## Measurements

All were made on four cores of a machine that was running other builds and tests, with a load average of 25 to 80 on 32
cores. They show proportions at best.

`experiments/many_services.cpp` has 16,000 backends. Packets are the medians of five rounds in one run, and changes of three.
An earlier run gave 208 and 249 ns for a stamped packet, and 683 and 765 ns for a SYN.

| | One service | 1,000 services |
| --- | --- | --- |
| A stamped packet in XDP | 183 ns | 198 ns |
| A SYN in XDP | 566 ns | 666 ns |
| Building every table | 38 ms | 32 ms |
| Building after one drain | 40 ms | 4.7 ms |
| The control thread's part in that | 2.7 ms | 5.0 ms |

The aim was at most 10% more for a packet. We saw 8% to 20%, and those times include 70 to 100 ns of the test's own.

A fleet with one service pays too. The tables are about 14 MB larger. In two runs of `hover-lab bench --quick --only xdp`
a fake SYN took 357 and 420 ns before, and 435 and 582 ns after. Other packets differed by less than the noise. We guessed
that the new tables' cache misses were the cause. `experiments/skip-other-services.patch` skips them, and gained nothing:
589 and 637 ns against 465 and 436, while the empty program took 26% longer as well. The cause is not known.

`lab/scenarios/services/one-flooded.toml` has eight services and 40,000 connections. The smallest gets ten times the fleet's
packets as fakes. Each row is one run.

| Run | Broken | Connected | The other services' p99.9 wait | The lab's own longest delay |
| --- | --- | --- | --- | --- |
| Without the flood and the crash | 0 | 100% | 50 to 64 ms | 34 ms |
| Without the crash | 0 | 100% | 163 to 182 ms | 153 ms |
| Whole, but the lab sent only 72% of the flood | 0 | 100% | 360 to 408 ms | 193 ms |

The aim was a wait within 20 ms of the calm run's, and these runs do not show it. The flood's makers, the phones and the fleet
shared the cores, so they do not show the cause either. At a load average of over 100 all three runs broke thousands of
connections, the calm one too. In that one the lab's router held packets for 24 s.

In one more run, 16 phones kept dialling a service while others on its pool changed ports 20 times a second, came and went, and
while 900 more were applied, whose backends did not exist. None of about 25,000 calls failed or took over 0.9 s. The `apply` took 0.25 s,
and a balancer with an empty disk was in service after 2.2 s.
