# Measuring what reaches each gate

## The problem

Polls are small and keep their ports, so they miss a dead link of the fabric, or one that loses large packets. A model tester measured p99.9 waits of 33 s and 38 s.

## The design

- Packets leave from 16 fixed ports, each a path. A group of many ports would not do: the fabric hashes each port by itself, so every group would hold some dead ones.
- Up to 128 packets between two polls are marked, and counted at both ends by path and size. The rest write to no shared memory.
- A loss, or a missed poll, starts trials of 96 probes. A fault that two in a row show gets other ports, a detour, split segments or no new connections.
- Flows change path every 0.2 s while delivery is unconfirmed, so a repeated segment takes another path with no state. Hashing the sequence number would do that only for some repeats, and reorder every upload, so it was not built.

## What was seen

Each scenario of `lab/scenarios/grey` ran once at full size, on three cores of a busy machine. In each, nothing broke and every client connected.

| Scenario | p99.9 wait, ms | Longest, ms |
| --- | --- | --- |
| `one-link` | 17 | 342 |
| `no-replies` | 22 | 555 |
| `uplink-30` | 31 | 629 |
| `balancer-large` | 42 | 876 |
| `flapping` | 59 | 711 |
| `starved` | 122 | 219 |
| `backend-large` | 229 | 676 |
| `backend-5` | 299 | 871 |
| `balancer-5` | 315 | 680 |
| `balancer-30` | 331 | 2,459 |
| `mixed`, seeds 1 to 3 | 884, 486, 331 | 2,804, 2,350, 2,222 |
| `backend-30`, where no other way exists | 1,162 | 16,211 |

In `backend-30` all eight balancers had stopped sending SYNs 0.53 s after the first one's finding. In `flapping` the balancer returned twice, and then stayed out for the other four flaps.
Runs that shared their cores with other labs are left out, since the lab's routers then held packets for 2 to 34 s. Three of them had over a thousand waits over 10 s.

Each scenario of `lab/scenarios/calm` ran for its ten minutes. None logged a sick path or withdrew a balancer. The storm had eight moments in which a gate read as unhealthy, all while its two cores were full.
A first flood run shared three cores with four other labs. Even that logged no sick path in the five minutes before it was stopped, but its gates read as silent a thousand times, and a balancer left three times. A gate whose answers are 0.6 s late still counts as silent.

`hover-sim --sick-paths` mixes one to four flaws in each seed. In 300 seeds and 60,578 calls, 3,297 calls waited 1 to 4 s, 12 waited longer, and none 10 s.

## What was wrong at first

| How it showed | Cause | Change |
| --- | --- | --- |
| Two simulated seeds left a sound backend without SYNs | A loss that all gates share shuns none. As it ended, the last gates to be cleared were few, and so were shunned, for a time that doubled. Their trials also waited for a round of polls. This was found by reading, since the seeds had shifted | Shunning begins only if the latest trial shows loss. Trials ask for their own polls |
| On overloaded machines, delays of 1 to 4 s read as dead ports and loss | Polls had priority, and overtook the probes | The ledger notices packets that come after they were given up. That clears the fault, and for a minute a loss must last 5 s. The first such delay still passes for loss until it ends |
| Large packets took a detour, and in `backend-large` balancers detoured to each other for 3.6 s | The way to a peer, or from it, often loses them too | They are always split |
| A model tester lost half of the large packets, for a p99.9 of 7.0 s | Only a loss of every large probe counted | Scattered loss counts. The p99.9 is 7 ms |
| A simulated client hung although 13 direct paths of 16 worked | The polls' own path was dead, so the gate was taken for cut off, and its relay lost 60% | Polls try the packets' ports while there is a detour |
| A relay went over its budget of polls | Each trial added a poll after 20 ms | No gate is polled twice in 100 ms for a trial |
| In 60% loss the list of dead ports changed every second | Four probes are all lost by chance on one path in eight | A lossy trial names no dead path |

## Against a stateless change of path

[A patch](experiments/stateless-paths.patch) runs each half of the design alone, and adds a third way. Each row is one run of `one-link` at `--scale 0.5` in threads, two at a time on four full cores. No connection broke.

| A packet's path | p99.9 wait, ms | Longest, ms | Segments that overtake another, if paths differ by 0.1 ms and by 1 ms |
| --- | --- | --- | --- |
| As shipped: dead paths are avoided, and flows move while in doubt | 74 | 493 | 0 and 0 |
| Dead paths are avoided, and flows never move otherwise | 85 | 767 | 0 and 0 |
| Stateless: every flow moves each 0.2 s | 493 | 1,021 | 0 and 0 |
| Stateless: by the segment's checksum and IP identification, which a repeat changes | 510 | 4,598 | 14% and 35% |

The lab's paths are equally fast. So [`reordering.py`](experiments/reordering.py) records when about 3,000 segments of uploads leave a balancer with nothing failing, and adds a delay for each port afterwards.
A stateless scheme goes on losing one packet in 16 for as long as the link is dead, which makes its p99.9 wait over six times as long. The first two rows are too close for one run to rank them. The design stays.

## What is left

- The cost per packet was not measured.
- Counts come with polls, so a large fleet learns of a partial loss only after a round of up to 3.2 s. [A whole cut](finding-a-cut.md#large-fleets) is found sooner.
- The way from a balancer to its relay is not measured.

## Packets that the process sends

Seed 25 of the sanitized `--sick-paths` simulation kept a phone waiting for 10 s. Packets that had needed a lookup, and SYNs offered to a claimant, left by the lossy link although its other packets were detoured.
That phone lost two SYNs and two RSTs so. The outbox now takes the detour too.
