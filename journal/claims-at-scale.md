# Claims at scale

## The problem

A balancer fetched a claim for every connection in the fleet before it took traffic. At ten times Kestrel that was 360,000 pages, 8 to 11 s and 850 MB, and
adding balancers lightened none of it. Where a round trip was 30 ms, even Kestrel's size took 4.7 s. The targets were 0.3 s at Kestrel's size, 1 s across
that round trip, and 1 s and 400 MB at ten times. [How often gates are polled](health-at-scale.md) is the other half.

## The floors (calculated)

| | Kestrel | Ten times |
| --- | --- | --- |
| Bits to name a connection's claim, given its gate: with no pattern; in a few hundred buckets | 20; 12 | 19; 10 |
| Pages at that, of 1,160 bytes | 12,000 | 110,000 |
| Their sending, receiving and MACs alone, at the 20 µs that we measured | 0.24 s | 2.2 s |
| Three polls for each gate: a session, the control port, the data port | 0.1 s | 0.5 s |
| Round trips for those, with 1,024 in flight | 6 | 30 |

So no packing gets all the claims in within 1 s at ten times, and a balancer must be ready on something smaller. Memory is different: 10 bits and a filter fit.

## What we built

1. **A claim for each connection, four bytes each.** The baseline.
2. **The same claims, packed.** A gate's connections lie in the few slots that have been its own, so the gaps between them are a byte or two, on the wire and in
   memory. A bucket names each gate once. ([patch](experiments/claims-no-outline.patch))
3. **Claims by patch alone,** with no fingerprints. A patch is one of 2^20 ranges of the hash. ([patch](experiments/claims-by-patch.patch))
4. **An outline of patches first, then the packed claims.** The balancer is ready on the outlines. Chosen.

The puppets' connections used to be spread evenly over all buckets, which no Maglev table does. They are now placed by the 60 tables of ten minutes in a deploy with half
the backends draining. That gives 4.8 gates a bucket at Kestrel's size, where [the deploy's own simulation](lookup-by-claims.md) has 2.2 to 5.7.

    hover-lab bench-scale --roles balancer,newcomer [--balancers 256 --backends 10000 --connections 100000000]

`newcomer` gives a balancer its share of the phones without stamps, 15,000 or 31,250, all within a second of its being ready. They retransmit as TCP does. The flood is
30,000 SYNs and 30,000 full-size ACKs a second. One run each on a shared 32-core AMD EPYC virtual machine, with a load of 15 to 57 at Kestrel's size and 4 to 10 at ten times.
The waits of 2 and 4 are from three runs, before 4 learnt to stand aside in a flood. Column 1 also predates the rarer polls and the last changes to lookups.

| Kestrel; ten times | 1. Four bytes | 2. Packed | 3. Patches alone | 4. Outline first |
| --- | --- | --- | --- | --- |
| Ready, s | 1.0; 10.6 | 0.60; 7.1 | 0.44; 2.2 | **0.16; 0.67** |
| Has everything, s | the same | the same | the same | 0.88; 6.3 |
| Thousands of pages | 36; 361 | 18; 122 | 8; 27 | 22; 131 |
| Peak memory, MB | 110; 848 | 78; 350 | 95; 246 | 85; 360 |
| Thousands of lookups a second, later on | 40; 17 | 50; 33 | 27; 12 | 61; 37 |
| Millions of claims followed a second, at most | 7.8; 3.1 | 3.7; 1.5 | | 3.4; 1.2 |
| A newcomer's phones, p99 wait in s | 0.002; 0.11 | 0.002; 0.01-0.04 | 0.003; 2.4 | **0.24; 2.2-3.5** |
| The same in the flood | 0.004; 0.23 | 0.004; 0.01-0.37 | over 16 | **0.24-0.27; 1.0-4.9** |
| The longest in the flood | 0.005; 0.23 | 0.006; 0.38 | 155 and 7,308 never rescued | **1.6; 7.1-14.5** |

Option 3 is not tuned: it stores a patch as an ordinary claim, so its start and memory could be those of an outline. It loses for another reason. Every fake fits some gate's patch,
so in [`ack_flood.cpp`](experiments/ack_flood.cpp) all of 1 M fakes a second go up to the threads, against 5,900 with fingerprints. At best it would behave for ever as option 4 does in its first seconds.

Packing gives all of the memory and a third of the time. The outline gives the rest of the time, and **phones pay for it.** If a balancer's start is in no hurry, option 2 is kinder: nobody waits
for a balancer that is not yet in ECMP. We chose 4 because it meets the targets, because the price at Kestrel's size is one retransmission for one phone in twelve, and because the start matters most when
many balancers are down. At ten times the choice is close.

A wait of 14.5 s is a broken promise, though. So in a flood a balancer now behaves as option 2: while it has only outlines, and a peer's greetings show over 1,000 drops a second, it stays out of ECMP
or leaves it. It takes the peers' word because its own drops do not tell a flood from its phones' first tries. With the flood beginning as it becomes ready, the longest wait was then 0.23 s at Kestrel's size
and 0.23 to 0.69 s at ten times, in three runs that count a try at a peer as served. Without a flood the longest was 0.7 s and 1.7 to 5.9 s. If half the balancers are out it stays in, and the table above holds.

## Against 0.3.0

Three alternating runs on an otherwise idle 8-core virtual machine. The row with a round trip is from the shared machine, with a load of 100 to 300.

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| Ready at Kestrel's size, s | 0.90, 1.32, 0.90 | 0.21, 0.25, 0.20 | 0.3 |
| The same with `--round-trip-ms 30` | 4.7, 4.9, 4.7 | 0.37, 0.37, 0.39 | 1 |
| Ready at ten times | 8.1, 10.6, 10.2 | 0.51, 0.52, **1.10** | 1 |
| Peak memory at ten times, MB | 851, 851, 851 | 365, 366, 364 | 400 |
| Cores at rest there, with the rarer polls | 0.50, 0.58, 0.57 | 0.12, 0.14, 0.13 | 0.15 |

In the slow start 3,500 more pages had come by the time that it was ready. We did not trace what it waited for. The round trip is added by the puppets, and is not the lab's tunnel.
Forwarding is unchanged within the noise: Kestrel's mix took 124 to 161 ns against 156 to 171 before, and a fake ACK 309 to 515 against 403 to 622 (`hover-lab bench --quick`, three alternating runs).

## The seconds between

The filter says nothing about claims that have yet to come, so the packet path is told in which buckets that is so. There a packet that matches nothing gets a lookup when it comes again, no cookie
is followed without asking, and no phone is reset, since a proof needs every gate's claims. At Kestrel's tables, with none of the phones' claims in the filter (`ack_flood.cpp`, simulated time):

| Fake ACKs a second | Reach a backend | To the threads, a second | Phones served by their second try | The same, with the claims |
| --- | --- | --- | --- | --- |
| 200,000 | 0.005% | 5,100 | 97.5% | 100% |
| 1 M | 0.005% | 7,700 | 68% | 100% |
| 10 M | 0.005% | 13,000 | 0.2% | 97.8% |

So in the largest flood they wait for the claims. The first version was far worse than the table above, and only `newcomer` showed it. These are single runs at ten times on two busy machines, so they give the direction only:

| Step | Median wait: calm; flood |
| --- | --- |
| Ask every gate in the patch, with 1,024 pages in flight | 6.8 s; 6.5 s |
| A weight for each patch, the heaviest asked first, and 256 pages a tick | 2.4 s; 5.3 s |
| Fewer pages while lookups find owners | 2.1 s; 7.0 s |
| Only a flow that comes again asks freely, and a waiting lookup rereads its bucket only if that has changed | 1.0-1.6 s; 0.7-2.0 s |

- **A fake costs more than a phone,** since it asks every gate and then lives for 17 rounds. A phone takes 2.1 questions.
- **A wrong guess.** We took a lease in the tables to mean that XDP was in front, and let the threads trust its verdict. The lease is always renewed, so every fake got a reserved lookup.
- **Pairs of phones wiped out each other's marks** at every try, for as long as both retransmitted. A cell now holds two. That also raised second tries in a flood of 10 M a second from 89% to 98%.
- **At ten times one fake in 20 matches a real claim** (calculated), and then waited seconds for the proof that it is an orphan. Such a lookup now ends early when the room is a quarter full.
- **Claims slowed the outlines.** The first pages touch all of the filter, which was 0.7 s of page faults. No page of claims is asked for while an outline is on its way.
- **The puppets flattered the start,** since they sent no checkups and so were never polled on their data ports.

## How the filter forgets

We kept a Bloom filter whose words each depend on one bucket, and are written again from it. The others were not built. Counters would take 540 MB at ten times, two generations
would double it and fetch every claim again, and a filter with no index behind it leaves a lookup asking as in option 3. A bucket is now rewritten once about one claim in 25 is stale, and not for each release.
The filter has at least 10 bits a connection, not 12, which at ten times halves it to 134 MB.

`experiments/claim_turnover.cpp` of 0.6.1 (84cb4b77) replaces 9 M connections eleven times under an endless deploy. The buckets stay at 21.0 to 21.2 MB, and the heap at 31.9 MB from the first turnover on.

## What it cost

Changing a packed bucket means decoding a run, so one thread follows half as many claims a second: at ten times 0.7 M new connections, where a storm has 150,000. With 0.3.0 gates a start still
fetches four bytes a claim before it is ready. A lab of 0.3.0 gates and these balancers kept 12,000 connections through restarts in an ACK flood.
