# Blocks travel as bundles, and traffic is seen through one ring of copies

An operator could neither see who sent the traffic nor stop an abuser. The aim was a million blocks, in force within 3 s, at no cost to a fleet that has none.
[The manual](../docs/traffic.md) says how the result behaves. All figures are from four cores of a shared AMD EPYC machine, while builds ran beside.

## A million blocks in the set

| Option | A million IPv4 addresses | Verdict |
| --- | --- | --- |
| A record for each prefix, as format 2 first had it | [49 MB](records-in-a-tree.md) | In base64 that leaves a backup no room under its 64 MiB. Lifting them would leave a million tombstones, which push out the backends' and get every older copy refused |
| Records as numbered slots, each rewritten whole | Not built | Two histories that use one slot would lose each other's blocks |
| A bundle of one request's prefixes in each record | 5.8 MB | Chosen |

A bundle only shrinks, so a join keeps the prefixes that both sides have. It leaves no tombstone: one mark for each founding of the store says up to which date a copy has seen that founding's bundles.
The price is that each request reads every bundle, so their number is capped at 50,000.

A balancer takes a version whole, so a change of the backends waits behind any prefixes ahead of it. The command therefore sends 50,000 at a time, and lets the balancers catch up in between. A long list is not atomic.

One run each, with three controllers and three balancers:

| | With no blocks | With a million |
| --- | --- | --- |
| `block add` of one prefix | 47 ms | 83 ms |
| From then until every balancer's metrics showed it | 107 ms | 198 ms |
| `block list` | 25 ms | 54 ms, or 2.5 s for all of them |
| `block remove` of one prefix | 49 ms | 81 ms |

A file of a million IPv4 addresses took 9.4 s to add and 4.5 s to remove. A million IPv6 addresses took 20 s, and made a backup of 25 MB. With 950,000 of those, controllers that had lost all their disks took a change again after 11 s, and a balancer with an empty disk had them all after 2.1 s.

That trial showed two mistakes. A restarted balancer was ready up to 0.2 s before its blocks were in force; it now waits for them, for 0.5 s at most. And the disks were wiped before any balancer had the list's last part, which was lost; the command now waits for that part too.

## The search in XDP

The kernel's LPM trie would not serve the threads, and a hash table needs a probe for each length in use. Neither was built. Nested prefixes are flattened into sorted ranges, and one binary search serves both engines. It does not branch on what it reads, so the verifier took 17,000 steps for it and the sampler together.
The table is a 32 MiB map that is made only when there is a prefix, and replaced whole.

`screen_cost.cpp`, three runs, in ns for an innocent packet. They include the harness's 80 ns or so. The noise is as large as the effect, so they only bound it.

| Blocks | A stamped packet | Time to build and install |
| --- | --- | --- |
| None | 141-203 | |
| 1,000 | 135-206 | 31-52 ms |
| 1,000,000 | 178-200 | 93-101 ms |

With no blocks and the sampler running, `hover-lab bench --only xdp --quick` gave a stamped packet 147 and 151 ns. Before this work and that on many services, it gave 142, 146 and 170 ns. So any cost is within the noise.

## Counting SYNs

A count-min sketch adds a flood's SYNs to innocent sources' counts, so it fails shut. Each of our counts carries its source's hash instead, and the smallest is pushed out, so it fails open. In a flood from random sources, a SYN took 337-609 ns with no limit and 467-851 ns with one, in six runs each.

Dividing the limit by the number of balancers would make it the fleet's. But with 48 balancers a small limit would round to one SYN, and a client that is well under it would lose some by chance. So the limit is each balancer's.

## Samples and captures

Exact counters for 16,384 backends would cost each packet a cache miss, and could not name sources. A fixed one in 256 would show nothing of a quiet fleet. So the sampler takes every packet until it has 512 in 0.1 s, and then halves its share, again and again. It picks by multiples of the golden ratio, since every 2^n-th packet can keep in step with a pattern. A flood of 30,000 SYNs a second read as 30,044, and `hover top` took 64 ms (one run).

Its first output named the service's own address as the busiest source. Those were the gates' reply probes, which are now left out.

A capture at the gates alone would have one clock, but would miss what a balancer drops or sends to a dead backend. So balancers copy one way and gates the other. In a burst of 3 MB on a local link, the 512 KiB ring lost 13 of 801 packets, and the command said so.
