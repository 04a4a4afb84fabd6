# How fast a lookup can be

## The problem

0.3.0 made about 21,000 lookups a second on one thread, and more threads added nothing. The target was 200,000 for each core, and near-linear
in threads. **We reached about 50,000 for each core, and 160,000 for a balancer.**

## The roofline

A lookup is at least a packet in, a question out, an answer in and the packet out.
[`experiments/lookup_floor.cpp`](experiments/lookup_floor.cpp) makes only those system calls, in full batches, with nobody to wake. A send takes 3.9 to 4.5 µs
and a receive 0.6 to 0.7, so **sockets allow 96,000 to 111,000 lookups a second on a core.** On loopback a send includes its delivery, which was about a third
of it in a profile; a card would spare that.

So the target needs fewer datagrams or no sockets. None of these was built:

| Option | Why not |
| --- | --- |
| Many questions in one datagram | At 200,000 a second each of 1,800 gates gets one in 9 ms (calculated) |
| Forward on a single exact claim, and ask nobody | One stranger in 240 matches a claim at 9 M connections. That is a guess |
| Send the packet with the question | Its payload would reach hosts that do not own it |
| AF_XDP | The only way that we see to the target. It needs the balancer to do its own routing and neighbours, beside the sockets that it keeps for other cards |

## What each change gains

`hover-lab bench-scale --roles balancer --threads N`, with its other loads left out and switches for each change, on a 32-core AMD EPYC virtual machine
that ran nothing else. Every packet is checked to have gone to its owner. The cores are the whole process's, with its polls and a deploy. Three runs each.

| | Threads | Lookups a second, thousands | Cores | For each core, median |
| --- | --- | --- | --- | --- |
| 0.3.0, with these puppets' four claimants to a bucket | 1 or 4 | 16 to 18 | 1.1 | 15,000 |
| Asking the claimant and the table's choice | 1 | 42 | 1.2 | 34,000 |
| and the table's choice only after the claimant's no | 1 | 57 to 61 | 1.3 | 47,000 |
| and resting up to 250 µs between busy turns | 1 | 63 to 67 | 1.3 | 50,000 |
| and sending on other threads | 1 | 53 to 57 | 1.35 | 40,000 |
| | 2 | 108 to 123 | 2.8 | 42,000 |
| | 4 | 155 to 160 | 4.2 | 38,000 |
| | 8 | 123 to 141 | 4.2 | 31,000 |

So a balancer with one thread sends for itself, and none uses more than four senders. The rest gains nothing at four threads, and may add 250 µs to
a lookup when there are thousands a second. Asking the table's choice later costs a second round trip when a stale claim says no.

## What is left

The kernel took over three quarters of the time in a profile, so we did not tune our own code: MACs were 4%, and allocation 3%. Between us and the
floor are mostly the wakings of threads. Past four senders the one thread that keeps the lookups is full. Splitting it would need a replay window
for each thread at every gate, and a claim index that threads can share.

Losing a Kestrel balancer moves about 15,000 connections that have no stamp, onto 47 others (calculated), so we stopped here.
