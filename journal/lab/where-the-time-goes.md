# Where the time goes at 100 million connections

## The baseline: 0.6.1

This is one run of 84cb4b77 with `lab/scenarios/zone/hundred-million.toml`, unchanged: 100 M connections, 6 M packets a second, 96 balancers and 1,800 backends. A deploy runs throughout.
A zone crashes at 20 s and is removed at 25 s, and 20 M fake SYNs come from 40 to 50 s. Each balancer had a machine of 6 cores, and backends and clients shared 140 of 8.
They were AMD EPYC virtual machines, whose hosts took 15% of their CPU at the median and over half of the worst ones'.

The lab [gave no verdict](judging-many-machines.md), so strays, wrongful resets, drains and shares were not judged. The figures come from each machine's records, `perf` and the nodes' metrics.

| | 100 M connect | A zone is lost, with 33.15 M clients |
| --- | --- | --- |
| **It took** | 146 s | 61 s to 99.9%. 6,500 never came back |
| **The limit** | 3.2 s | 6.7 s |
| What this test bed allows | 91 s | 24 s |
| Half of the clients were done; 90%; 99% | 52 s; 93 s | 22 s; 32 s; 49 s |
| Half of the machines were done; 90%; the last | 102 s; 106 s; 145 s | 59 s; 60 s; 97 s |
| One `connect`: median; slowest 1% | 0.3 s; 1.5 s | 1.3 s; 5.7 s, and 0.4% failed |
| **Backends' cores, up to the 90%** | | |
| Computing: gates' BPF; gates' processes | 4%; 8% | 12%; 13% |
| Computing: the lab and its servers | 9% | 16% |
| Sending: the kernel and the machines' tunnels | 15% | 31% |
| On disk; idle | 0; 62% | 0; 26% |
| **Balancers' cores:** XDP; the process; sending; idle | 0.5%; 12%; 14%; 70% | 3%; 28%; 34%; 29% |
| Clients waited for | The lab's pace | The removal (8 s), the heirs' fixed pace, and repeated SYNs |
| Why the last were last | The slowest machine's host took 61% of its CPU | By the timing, they missed the heirs' first pass of 20 s. On the last machine the lab dropped 2.3 M packets |

The limits count plain Linux's 32 µs for a connection on 1,120 cores, and round trips of 0.3 s. The zone's has the 5 s before its removal is ordered. The test bed's figures use the most that it dialled in a second: 1.1 M and 1.8 M.

| Cores in the whole fleet | Before the crash | In the storm | 70 to 100 s after it |
| --- | --- | --- | --- |
| Forwarding in XDP | 6 | 11 | 5 |
| Balancers' processes | 44 | 96 | 30 |
| Gates' BPF | 87 | 133 | 78 |
| Gates' processes | 74 | 154 | 115 |
| **All** | **211** | **394** | **228** |

Forwarding is 3% of the product's CPU. What stands in the way:

1. A real storm is treated as a flood. Balancers dropped 1.5 M packets a second for budget, of which at most 0.83 M were fakes.
2. Questions multiply with the fleet: 200,000 lookups a second drew 1 M answers.
3. Every balancer follows every connection, and held 140 M claims after the crash.
4. Heirs told 1.4 M clients a second whatever the fleet could take, and still did a minute after nearly all were back.
5. Gates sent 2.3 M amendments a second to their heirs, for 6 M packets.
6. Slow hosts made live clients wait: 9,242 waits passed 10 s before the crash.

## The lab now prints this table

That run needed scripts of its own, and so would each later one. Now each machine records the CPU of every program and its cores' states once a second, and the report has a `phases` table.
It cannot tell a gate's BPF from the rest of the kernel's packet work, unless BPF statistics are on, so that row still needs `perf`.
