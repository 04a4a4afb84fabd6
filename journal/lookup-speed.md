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

## A rehash, in 0.6.0

Stopping was a mistake. When 400,000 flows without timestamps move to one balancer, lookups that it cannot make are dropped, TCP backs off, and phones wait for seconds. Three things changed.

- **Questions for one gate share a datagram,** up to 24. We had ruled that out by the average gap between them, but a thread that is behind can let them gather, for up to 50 ms. One that keeps up sends at once. A gate of 0.5.0 still gets one in each datagram.
- **A late answer draws few further questions.** Every lookup that was 35 ms old used to ask the table's choice too, so overload doubled the work. Such questions now share 2,000 a second.
- **The control thread no longer waits for its senders after every 128 packets.** On a busy host it spent most of its time doing so.

These runs had light phones against 16 real gates, with four threads, on 14 cores of a machine whose load was 130 to 180. Each figure is one run of 10 s. The first two changes were not measured apart.

| | 50,000 messages a second: p99.9 wait | Thousands of lookups a second | 100,000: p99.9 wait | Thousands of lookups |
| --- | --- | --- | --- | --- |
| 0.5.0 | 4.8 s, with 114,000 still waiting | 21-40 | | |
| Shared datagrams, and few further questions | 43 ms | all 50 | 9.3 s | 13-18 |
| and no wait for the senders | 47 ms; 310 ms | all 50 | 9.2 s | 17-48 |

At 100,000 the lab could not carry the messages even before the rehash, so that rate is **not shown** to work.

`hover-lab bench-scale` now has a phase `rehash`, in which 16,384 packets wait at once. On that machine it made 31,000 lookups a second for each core with 1,800 gates, 19,000 with 10,000 and 50,000 with 100. **The target of 200,000 is missed.**
With thousands of gates few questions share a datagram, and sending and receiving were still 55% of a profile. Each packet still crosses the kernel's stack twice, so AF_XDP remains the lead. Answers from the gate's programs were not tried.

Fake SYNs that match a claim reach the process at 2,000 a second at most, whatever the flood. `tests/unit/balancer_rehash_test.cpp` holds that.

## A second look

One later run of `bench-scale` with one thread and 1,800 gates made 29,000 lookups a second for each core in `rescue`, and 42,000 in `rehash`, on a machine whose load was 64.
In a profile of `rehash`, the kernel took 64%: 49% in `sendmmsg` and 8% in `recvmmsg`. Our own code took 26%, with no function over 6%. If all of user space were free, a core would make about 66,000 (calculated), so nothing was changed.

The rehash of 400,000 flows also ran once with one thread, on four cores that the phones and 16 gates shared. The balancer made about 21,000 lookups a second, so even at 30,000 messages a second the p99.9 wait was **4.8 s**.
At 100,000 it was 10 s, and the lab could not carry that rate before the move.
