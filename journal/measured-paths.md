# Measuring what reaches each gate

## The problem

Polls are small and keep their ports, so they miss a dead link of the fabric, or one that loses large packets. A model tester measured p99.9 waits of 33 s and 38 s.

## The design

- Packets leave from 16 fixed ports, each a path. A group of many ports would not do: the fabric hashes each port by itself, so every group would hold some dead ones.
- Up to 128 packets between two polls are marked, and counted at both ends by path and size. The rest write to no shared memory.
- A loss starts trials of 96 probes. A fault that two in a row show gets other ports, a detour, split segments or no new connections.
- Flows change path every 0.2 s while delivery is unconfirmed, so a repeated segment takes another path with no state. Hashing the sequence number would do that only for some repeats, and reorder every upload, so it was not built.

## What was seen

| Run | Result |
| --- | --- |
| `grey/one-link`, full size, once | p99.9 16 ms, longest 315 ms; every promise held |
| Two balancers lose an eighth of their paths, or all large packets, to one backend for 13 s | No connection broke |
| `grey/backend-large`, `balancer-large`, `uplink-30` and `backend-30` at 0.3 of their size, together on three busy cores | The logs show the intended responses. The runs were stopped at 90 s, in their final checks, so there are no waits or verdicts |
| `grey/backend-5` and `balancer-30`, full size, once each | p99.9 0.29 s and 0.30 s; nothing broke |
| Those four again at full size, beside other tests | Nothing broke. The lab's routers stood still for 1.3 to 2.4 s, and the p99.9 waits were 1.2 to 2.7 s. In `backend-30` all balancers stopped sending SYNs within 0.8 s of the first one's finding |
| 300 simulated seeds, with counting but no path faults | None failed |

In `backend-large` the balancers detoured to each other for 3.6 s before the first began to split, since each finds the fault by its own traffic. So a peer's report now starts a trial.

## What is left

- The change of path and the measurement were not run apart, and neither reordering nor the cost per packet was measured.
- Counts come with polls, so a large fleet learns of a loss only after a round of up to 3.2 s.
- False alarms in long floods have not been looked for. No rule that infers health from polls was removed.

## Why it is a patch

The code is [measured-paths.patch](experiments/measured-paths.patch). With it every system test passed in a whole run, but seeds 121 and 174 of the sanitized simulation broke promise 5: one backend got no SYNs, and another 2.5 times its share.
clang-tidy also refuses `HealthBoard::publish`, and the name `Arrivals`, which `set_delivery.cpp` has too.
