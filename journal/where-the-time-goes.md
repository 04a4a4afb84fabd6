# Where the time goes in the main job

    python3 journal/experiments/where_time_goes.py build/bin/hover-lab

This plays [nine-million.toml](experiments/nine-million.toml): clients connect, and then during a deploy a balancer crashes, a rack is lost, a flood comes and a storm follows.

**It is not the full size.** We had one AMD EPYC virtual machine of 32 cores and 128 GB, and no cluster. It held all of Kestrel's 9 million connections, but
12 balancers of 48, 180 backends of 1,800, and 155,000 packets a second of 6 million. A "machine" below is one node in a network namespace. All share the cores with the lab's clients, routers and servers.
Round trips are 20 to 100 ms, and 95% of the clients are [light](../docs/lab.md#scenario-files).

## The table

Each cell is the range of three runs of daa71f7a, with nothing else on the machine. Times are in seconds from the phase's start.

| | 9 million connect | A balancer crashes | 4 backends die with 200,000 clients | A SYN flood, for 10 s | 300,000 dial in 2 s |
| --- | --- | --- | --- | --- | --- |
| **It took** | 187.7 to 187.8 | 0.82 to 0.88 | 23.8 to 25.2 | 10.1 | 4.9 to 5.1 |
| **The limit** | 9.1 | 0.7 | 3.5 | 10.1 | 2.1 |
| Took, over the limit | 21 | 1.2 to 1.3 | 6.8 to 7.2 | 1.0 | 2.3 to 2.4 |
| Half of the backends were done | 187.7 | | 23.8 to 24.4 | 10.0 | 3.7 to 4.0 |
| 90% of them | 187.7 | | the last of four | 10.1 | 3.9 to 4.1 |
| The last | 187.7 to 187.8 | | 23.8 to 25.2 | 10.1 | 4.9 to 5.1 |
| Half of the clients were done | 93.9 | | 13.3 to 13.9 | 5.1 | 1.5 |
| 90% of them | 168.9 | | 21.5 to 22.1 | 9.1 | 2.6 to 2.7 |
| **The tail,** from then to the last | 18.8 to 18.9 | | 2.3 to 3.1 | 1.0 | 2.2 to 2.5 |
| One request | A `connect` | A moved client's message, beyond its round trip | Until a client is answered again | A `connect` | A `connect` |
| The median | 0.06 to 0.07 | 0.01 | 13.3 to 13.9 | 0.07 | 0.33 to 0.43 |
| The slowest 1% | 0.10 | 0.32 to 0.71 | 23.3 to 24.0 | 0.11 to 0.12 | 1.9 to 2.1 |
| **The cores, up to the 90%** | | The first 2 s | | | |
| Computing: balancers' and gates' BPF | 9 to 10% | 12 to 13% | 13% | 17 to 18% | 16 to 21% |
| Computing: gates' processes | 9 to 10% | 7 to 9% | 10 to 11% | 13 to 14% | 6 to 8% |
| Computing: balancers' processes | 2% | 1% | 2% | 2% | 2% |
| Computing: the lab and its servers | 16 to 17% | 23 to 26% | 22 to 24% | 21 to 22% | 16 to 20% |
| Sending: the kernel's network code | 30 to 34% | 34 to 37% | 39 to 40% | 40 to 41% | 52 to 55% |
| On disk | 0 | 0 | 0 | 0 | 0 |
| Waiting, with nothing to do | 27 to 33% | 17 to 19% | 11 to 12% | 4 to 5% | 0 |
| The product's threads: running, and queued for a core | 5, and 5 to 6 | 5, and 8 to 14 | 6, and 60 to 66 | 7, and 70 to 79 | 4 to 5, and 170 to 197 |
| What the clients waited for | The lab, which dials 48,000 a second | The router's three missed hellos, then TCP's timer | The heirs, which spread their resets over 20 s | Their round trip | A core |
| **Why the last were last** | They dialled last, at 187.6 to 187.7 | They lost a packet to the dead balancer | They were told last. Dialling again took them 0.25 s at most | They dialled last | 32,000 to 42,000 took over 1 s, so we infer a repeated SYN |

No connection broke, strayed or opened on a draining backend, and a change reached every balancer within 18 ms. Over the whole run a message waited 12 to 17 ms beyond its round trip at the median, and 0.3 to 0.6 s at p99.
**The lab still failed each run,** since it made only 1.1 to 1.3 million of the 2 million fakes. And 4 or 5 of the dead backends' clients never came back, and are not in the table. That fits the [limit](../docs/limits.md#heirs) on connections from a backend's last moments, but was not traced.

## How it was counted

- **The limits.** Plain Linux spends [32 µs](../docs/performance.md) of a backend on a connection, so 32 cores could open 9 million in 9 s, and a round trip. That counts nothing for clients or routers, which are other machines in a real fleet.
  A crash needs 0.3 s of missed hellos, and then at worst one of TCP's timeouts of 0.3 s and a round trip. The rack needs the 3 s until its removal is ordered, 0.2 s of CPU and two and a half round trips.
  The flood and the storm cannot end before their last client has dialled and had one round trip.
- **The times** come from the lab's records of each call. A backend is done when its last client of that phase is. The crash took as long as the longest wait of a moved client.
- **The cores** are from `perf`, at 13 samples a second on each. A sample is BPF if one of the product's programs is on its stack, and else sending if the kernel's network code is. The rest goes to its process. Controllers and etcd took 1% at most.
  Disk is the kernel's count of waits for I/O, and the queue is from each thread's `schedstat`.

## What stands in the way

No speed work followed, since 0.6.1 only fixes bugs. These are the places to begin.

| Phase | The obstacle | The measurement |
| --- | --- | --- |
| The lost rack | Waiting. `telling_time` spreads every will over 20 s, whatever the fleet could take | Clients came back at about 10,000 a second, where the same machine opened 48,000 a second with a median of 0.07 s |
| The storm | Busy cores, about 70% of them with the kernel and the lab | No idle time, and about 40 of the product's threads queued for each that ran. On separate machines this may look quite different |
| Connecting | The lab's own pace | The product's BPF and processes took 21% of the cores, or 140 µs for each connection, against plain Linux's 32 in all. So it could not come within twice the limit even with a faster lab |
| All | Gates' processes cost about as much as all the BPF | 7 to 14% of the cores, or 2 to 4.5 of them, for 180 gates. We did not profile them further |

## Other builds

529d413c ran in turn with those three. Its figures were alike, but worse in two runs whose host took 74 and 144 s of CPU away. There the slowest 1% of `connect` calls in the flood took 1.1 and 1.2 s.

An earlier set played 0.6.0 and 529d413c in turn. Each used its own lab.

| | 0.6.0 | 529d413c |
| --- | --- | --- |
| Connections that waited over 10 s | 5.2, 5.7 and 7.3 million | 0, 0, 0 |
| Added wait at p99, s | 31, 35, 36 | 0.5, 0.2, 1.5 |
| The largest balancer, MB | 124, 124, 125 | 133, 133, 134 |
| The largest gate, MB | 50, 51, 50 | 62, 61, 60 |
| The last of the rack's talking clients was back, s | 24, 24, 30 | 24, 24, 41 |
| The storm was over, s | 4.9, 5.0, 5.0 | 4.9, 5.0, 8.3 |
| CPU that the host took away, s | 34, 8, 373 | 7, 8, 311 |

0.6.0's lab overloaded its own router in the final check, which may be all of those long waits. We did not separate the lab's share from the product's.

## What we got wrong

The script first took a client's backend from its first answer. Most had not spoken yet, so it saw 14,000 of the rack's 200,000, and those that speak are told sooner: half were back in 6.6 s, not 13. It now reads the servers' records too.
