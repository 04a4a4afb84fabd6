# The records live in one Merkle tree, and travel as its pages

Format 1 hashed, copied and stored the whole set at each change, and every gate held all of it. [Format 2](records-and-their-join.md) must hold 1,000 services and a million blocks, at 100 changes a second.
It must also find the difference between copies of two histories, where "all that changed after counter N" means nothing.

## Options

| Option | Verdict |
| --- | --- |
| A signed document for each service, and a manifest | The plan. Not built: a change in a full service would hash and store 1.9 MB, and each change would also rewrite a manifest of 1,000 digests |
| A signed log of differences | Not built. A gate would need every service's entries to check the chain, and two histories have no common log |
| A tree keyed by hashes | Not built. It stays balanced, but listing a service's ports would read all its members |
| A radix tree over the keys themselves | Chosen. A service is a subtree, so a gate's copy is the same tree with the other branches left as digests, under the same signature |

A leaf holds up to 1,000 bytes of one service, so that any page fits a datagram. A branch has four children. By arithmetic, sixteen would about double the bytes on a path, and would split each run of 16 addresses into leaves of one row.

Pages are all that is ever sent or stored. A push has the pages that are new since the last version. A request names the places that the asker lacks, each with the latest date in its own copy of that place, and the answer has the pages below with later dates.
That is only a guess, and a wrong one costs another round trip. So the server needs no history, a fetch can change its source midway, and a fork needs no special case.

## What it costs

On four cores of a shared AMD EPYC machine, while builds ran beside. `record_costs.cpp`, with blocks as rows:

| Rows | Memory | File | Read in | One change: edit, sign, frame for the disk and `covers` |
| --- | --- | --- | --- | --- |
| 1,000 | 76 KB | 49 KB | under 1 ms | 83 µs, 1,046 bytes |
| 16,000 | 1.1 MB | 0.8 MB | 11 ms | 93 µs, 1,297 bytes |
| 1,000,000 | 71 MB | 49 MB | 1.2 s | 446 µs, 1,520 bytes |

A member takes 119 bytes where it took 25, since each of its fields has a date.

`hover-lab bench-changes` has 20,000 backends and 100 changes a second, and times each until the last balancer has built its table. Its nodes were threads, with no API, etcd, gate or packet. It is in 1bbea29d, and was deleted once [services shared the backends](services-and-pools.md) and the real programs could be timed.

| Services | Balancers | p50 | p99 | Cores in all |
| --- | --- | --- | --- | --- |
| 1,000 equal (three runs) | 48 | 8-12 ms | 32-73 ms | 2.1 |
| 1,000 equal | 8 | 3 ms | 7 ms | 0.4 |
| The same, with today's least table of 65,521 slots | 8 | 12 ms | 40 ms | 1.8 |
| 1,000 on a Zipf curve | 8 | 13 ms | 84 ms | 1.9 |
| 1,000 on a Zipf curve | 48 | 1.1 s | **4.2 s** | 3.9 of 4 |
| One of 16,000 | 2 | 79 ms | 116 ms | 2.1 |

Maglev costs more than the tree does. Small services needed small tables, so `build_maglev` has three more sizes. On a Zipf curve a balancer spends a quarter of a core, mostly on the largest services, and 48 of them do not fit on four cores.

`control_speed.py wide 20 4 10` runs three real controllers, etcd and four real balancers. One balancer's file brings in 999 services, which took 1.9 to 2.3 s to be offered and committed. The API then changes the default service 100 times a second.
The last balancer reported its new table after 180, 192 and 202 ms at p99, which includes up to 100 ms until its next greeting. In one run the slowest request waited 3 s for its acknowledgement, and we did not find out why. Format 1 showed the same wait.

With one service of 16,000 silent gates, two real balancers and the controllers shared the four cores. The p99 was 0.7 and 1.0 s, against 1.9 s in format 1.

## What still grows with a service

- The flat view of a service is copied at each change, and the poller and the controller walk it. Each of the three was about 1% of the cycles at 16,000 members.
- A gate writes its whole file when a change concerns it: 1.9 MB in a full service. A balancer appends.
- A late copy makes the controller read every member of the services that it touches.
- A gate whose services' names do not fit in 1,000 bytes fetches everything.
