# Claims at 100 million connections, and in a lost zone

## The problem

A model tester found three walls in [the claims](claims-at-scale.md) at 100 M connections. A new balancer's phones waited for seconds. The claims of 100 dense gates 30 ms away took 57 s. And the 33 M redials of a lost zone cost each balancer's control thread 22 s, and left 47 gates claiming each bucket.

Those figures are the tester's. Ours below are single runs on a machine whose load was about 140, so times compare only roughly.

## A copy over cores, or a directory over balancers

`experiments/zone_claims.cpp` of 0.6.1 (84cb4b77) runs the product's index with no network, either whole or as one of 256 shards.

| | The redials | Heap after them | Fake ACKs that leave XDP |
| --- | --- | --- | --- |
| A copy on one thread, now editing a run in place | 9.5 s | 180 MB | 8% |
| **The copy in 16 ranges, on four threads** | 4.5 s | 180 MB | 8% |
| One shard of a directory | under 0.01 s | 8 MB | 99.6% (calculated) |

The directory wins on cost by far, and loses on the case that we had to choose on. A balancer can judge only its own range, so nearly every fake must go to a peer, or be dropped along with real phones.
And a lost zone takes a third of the shards with it, just when a third of the flows move. We measured only its index, and did not build its messages.

Pages now only queue their claims, and each tick applies them, on up to eight of the balancer's `--threads`. Nothing reads the index meanwhile, so it needs no lock.

## Falling back together

A dead backend's SYNs were hashed again flow by flow, so every bucket got a few connections on each of dozens of gates.

| Flows that fall back together | Gates that claim a bucket | A survivor's share, of 6,667 |
| --- | --- | --- |
| Each alone | 47 | even |
| A patch, which is about a slot | 7.1 | 0.83 to 1.18 |
| **An eighth of a patch** | 15.9 | 0.94 to 1.06 |

We first took the patch, and only then measured the shares, which broke promise 5. The first table is from that version. A balancer of 0.5.0 falls back differently. So in an upgrade, a dead backend's SYN and its copy can reach two gates if they come by balancers of both releases.

## Streams

A poll now says how many pages may come ahead of its answer, up to 31. The gates that have more to tell share the 1,024 pages that may be in flight. The answer comes last, so a lost page shows at once, and a lost answer is retried as any other. A gate of 0.5.0 sends one page.

## When a new balancer takes traffic

With all that, a newcomer's phones still waited 3.5 s, since an outline costs two questions each and a retransmission. So where `sizes.fleet_connections` is over 20 M, a balancer now waits for its claims, unless half of its peers are out. **That gives up the target of being ready in 1 s at that size.**

    hover-lab bench-scale --roles balancer,newcomer --balancers 256 --connections 100000000 --threads 4 --backends N [--round-trip-ms 30]

| | 10,000 gates, ready on outlines | 10,000 gates | 100 gates, 30 ms away | Target |
| --- | --- | --- | --- | --- |
| Ready | 0.8 s | 9.4 s | 6.5 s | |
| Has every claim | 7.8 s | 9.4 s | 6.5 s | |
| A phone's longest wait: calm; flood | 3.5; 0.24 s | 0.12; 0.36 s | 0.07; 0.07 s | 1 s |
| Memory with the claims; at its peak | 375; 427 MB | 366; **407 MB** | 300; 337 MB | 400 MB |
| New connections followed a second, each with one that ends | 1.9 M | **1.3 M** | 1.7 M | 2 M |

The first column also kept each range's queue at its largest size. The last row used only 1.3 to 2 cores of eight, so the puppets or the machine's load may be its limit. We did not find out.
