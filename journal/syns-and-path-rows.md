# What a SYN and a tracked packet cost

## The problem

In a SYN flood the XDP program measured 1.1 times Katran, where an earlier build had 2.9. A tracked packet took 351 ns, where 0.5.0 took 308. Nobody knew why.

## Releases side by side

These are three alternating runs of `hover-lab bench --quick --only mix,xdp --rounds 7`, cut to 50,000 packets a round, on an otherwise idle virtual machine. The check of 0.5.0's SYNs was switched off, since it is [wrong](bugs/syn_flood_benchmark_aborts.md).

| ns, with about 100 of harness | 0.5.0 | a53010dc, before measured paths | Before this work | After |
| --- | --- | --- | --- | --- |
| The mix | 222 (206-348) | 205 (199-206) | 228 (213-340) | 222 (209-248) |
| Tracked | 302 (275-324) | 303 (294-330) | 353 (337-379) | 305 (291-309) |
| SYN flood | 402 (372-630) | 418 (393-462) | 575 (484-673) | 393 (374-400) |
| ACK flood | 543 (426-578) | 458 (438-499) | 546 (529-550) | 500 (471-509) |

This table flatters the work, because the harness too was a tenth slower in the third column's turns. So `experiments/xdp_builds.cpp` loads four copies of each build on one set of tables, and lets them take turns of 10,000 packets.
Two builds that are the same then differ by about 1%.

## Each change alone

Each figure is one run's median time against the build before this work.

| Build | SYN flood | Tracked | The mix |
| --- | --- | --- | --- |
| **A short path for new SYNs** | 0.86, 0.86, 0.84 | 0.99, 0.97, 1.00 | 0.99, 1.02, 0.99 |
| **A path's row in 8 bytes and not 24, with the remedies behind a bitmap** | 0.99, 0.95, 0.98 | 0.99, 0.96, 1.00 | 0.99, 0.99, 0.96 |
| **Both** | 0.87, 0.83, 0.83 | 0.98, 0.98, 1.00 | 0.98, 1.01, 0.98 |
| For its cost: no measured paths | | 0.93, 0.95, 0.94 | 0.93, 0.97, 0.91 |
| For its cost: no memory of SYNs | 0.88, 0.88, 0.84 | | |
| For its cost: no look at the filter of claims | 0.92, 0.91, 0.88 | | |
| Not kept: a SYN's three tables read straight after the hash ([patch](experiments/syn-early-reads.patch)) | 1.05, 0.98, 1.01 | | |

An ACK flood is unchanged (1.00, 0.99, 1.00). On a busy machine, whose caches are colder, both changes took the mix to 0.97 and 0.95.

**A tracked packet** pays about 6% for [measured paths](measured-paths.md), as every packet does. The smaller row won back at most a third of that. We found no other cause.

**A SYN** misses the cache three times: at the Maglev table, the filter and the memory of SYNs. We guessed that it waited for each in turn, and were wrong, as the last row shows.
What could be saved was the general decision, with its two calls and its loops. `place_new_syn()` takes a SYN that is not remembered, is not claimed, and whose slot and gate have not lately changed. It declines any other before it writes anything,
so the rules for [copies](syn-copies.md) stay in one place. A test compares it with the threads' decision on 20,000 SYNs while the table changes. It adds 6,500 steps for the verifier.

## About half of the ratio's fall was Katran's

Katran records at most 125,000 new flows a second, and forwards the rest cheaply. So its time in a flood depends on how fast the harness feeds it. On one machine a SYN took it 525 ns as shipped, and 1,270 ns with that limit lifted (one run each).
The old 2.9 implies 830 ns for Katran against our 287, on another kernel. Against 525 ns those 287 would have scored 1.8. That build was not timed again. Today's scores 1.3 (1.1-1.4), and an empty program would score about 6.

## Also tried

These are single runs on a busy machine, unless there are several figures.

| Change | Result |
| --- | --- |
| Only the filter and the memory of SYNs read early | A SYN takes 1.17, probably since the Maglev table's miss then comes after theirs |
| A second copy of `decide_syn()`, specialised for routers' SYNs | 0.91, but 717,000 steps for the verifier and not 444,000 |
| The short path with all of `may_have_moved()` | Too much stack to load |
| The short path inlined | 0.84 against 0.88, with no stack to spare |
| A throwaway for the benchmark's SYNs alone | 0.79, 0.81 |
| Masks in place of `bounded()`'s branch | No change |
| A bucket's scan that stops at the match ([patch](experiments/bucket-early-exit.patch)) | Tracked 0.95, 0.98, 0.99 when idle; the mix 1.03 when busy |
| A path's row padded to 32 bytes | The mix 1.02 |
| No bitmap of foreign flows, for its cost | The mix gains 5 to 8% when busy |

## What the benchmark leaves out

- It did not check where fake ACKs went. Now one may reach only the backend that its stamp or cookie names.
- No gate answers it, so it counts no packets for measured paths. A real balancer counts up to 128 for each answer, which is about 190,000 a second in Kestrel's fleet. That is few at full speed, but most of Kestrel's usual traffic.
  Counting every packet took the mix to 1.12, 1.15 and 1.13. The counters straddled two cache lines; **aligned**, as they now are, it takes 1.04, 1.07 and 1.09.
- Its table never changes, and it sheds no SYNs. Each of those adds a read that misses the cache.
- Its bitmap of foreign flows is fresh. Nothing clears a bit, so by our reading a balancer that has looked up some hundreds of thousands of such flows reads a tracking bucket for most stamped packets. This was not measured.

The mix is still 3.1 times Katran (2.1-3.2, on a busy machine), and the target of 4.5 is missed.
