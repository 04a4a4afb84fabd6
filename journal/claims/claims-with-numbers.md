# Claims that carry their numbers

## The problem

A claim was 31 bits of a hash. It said whom to ask and no more, so each client without timestamps, and each bare keepalive, cost a lookup on every balancer that it moved to.
One thread did those lookups and also took in the claims, so in a lost zone both fell behind. The Bloom filter that XDP read wore out as the fleet grew, and past 215 million connections it did not fit a BPF map's value.

## The design

A claim now has 44 bits of the hash, and the connection's two numbers in steps of 16 KiB. A balancer keeps it in eight bytes of one flat table, and XDP forwards a packet that fits the only claim on its hash.

| Question | Options | Choice |
| --- | --- | --- |
| The bits of a cell | A first prototype had a fingerprint of 20, the sequence number in steps of 4 MiB, and the ACK in steps of 64 KiB. Linux's next connection on a port then always fitted the first, and the second once in 11,000 | **18, and both in steps of 16 KiB.** The sequence number keeps only 11 low bits: what matters is to tell 64 KiB apart, and not 32 MiB. See [the odds](entries-that-fit.md#the-odds) |
| Full rows | Cuckoo chains of any length | One move, and then a list for each bucket, with three bits for XDP. Such a claim is looked up, as all used to be. So a table that is too small is slow, and never wrong |
| Claims of whole buckets | In the table | No: up to 70 gates claim one bucket. They share those lists and bits |
| Gates of 0.6.1 | Keep the old index until the upgrade is finished | No. Their claims go in the same table under a second key, and XDP searches twice while there are any. A cell without numbers holds its whole key, which makes their repeated deltas safe |
| A gate's new snapshot | Void its claims at once, as before | The last generation still says whom to ask until the snapshot is whole, and each new claim replaces its old one. Only the present generation is followed, so a reused id never gets its predecessor's packets |
| A silent gate's claim | Follow it | No. A gate that cannot bounce gets a packet only after a lookup, as before |
| A balancer's start | Keep the outlines | Deleted. They only said whom to ask, and above 20 million connections no balancer used them unless it was needed. One that is needed now waits 2 s at most, and then serves stamps while the claims come |
| Threads | The old index had a gang of up to eight | One. Changes are prefetched eight ahead |

## Measured

0.6.1 and this design ran in turn, three times each, on a virtual machine of 32 AMD EPYC cores. The benchmarks of one run shared that machine, each on its own cores. The new side also ran 500 million connections beside them, and its host was busy in its second run.

| | 0.6.1 | Now | Target |
| --- | --- | --- | --- |
| A rehash of 300,000 clients without timestamps, at 100,000 messages a second: lookups a second | up to 45,000 | 0 or 1 | Under 0.1% of clients |
| Its p99.9 wait, in the worst 2 s that were kept | 4.0-4.6 s | 9, 285, 286 ms | 0.3 s |
| The same among fake ACKs (220,000 to 590,000 a second; a million were asked for) | 3.8-4.4 s | 252-281 ms | 0.3 s |
| Four uploads without timestamps, 60 Mbit/s each, 100 ms, 1% loss | 81-93 Mbit/s; 16,000 to 17,000 repeats | 192-206 Mbit/s; 1,400 to 1,500 | Within 10% of those with; that line was cut from the output |
| One download without timestamps, 10 ms, capped at 1,000 Mbit/s | 354-357 | 959-1,000 (with: 944-1,001) | Within 10% |
| `bench-scale` at 100 million: ready | 5.0-5.5 s | **18-23 s** | |
| Memory | 352 MB | 1,276 MB | |
| Most changes a second | 2.4-2.7 M | 3.0-3.6 M | 10 M: **missed** |
| Cores at 150,000 new connections a second | 0.21-0.24 | 0.18-0.20 | A third: **missed** |
| A lost zone at three times the load: live clients at p99.9 | 3.9-8.8 s | **5.0-12.7 s** | 0.3 s: **missed** |
| Orphans at p99.9 | 35 s | 34-35 s | |
| 500 million connections | Refused | Had not finished in the 125 s that it was given | **Not shown** |
| XDP, ns with 100 of harness: stamped | 182-222 | 219-252 | No more |
| Stamped, uneven traffic | 172-177 | 173, 187 (one run was cut off) | No more |
| Tracked | 306-320 | 324-373 | |
| A SYN flood | 397-459 | **684-785** | |
| An ACK flood | 442-492 | **730-863** | |

The zone on the old side had 32 balancers, which gives the same load, and no SYNs. The stamped path's source did not change, and the empty program was about 8% slower in the same turns. So that row is not settled.

Three results were not what we expected, and none has been profiled.

- **The lost zone is no better.** We had guessed that the lookups of live clients were its wall. They now need none, and still wait 2 s at the median. That benchmark has one packet thread and no XDP, and the orphans' packets and their repeats pass through it to the control thread. We now suspect that queue.
- **A start costs 180 to 220 ns a claim,** where a prototype of the table took 67. Each claim here also looks at its tracking bucket, takes four times the pages that it did, and first touches memory in pages of 4 KiB.
- **A fake costs 300 ns more.** It reads two rows of a 116 MB table where it read one word of 16 MB, and that read is no longer begun early.

## What went wrong

- **The search as a call from the decision.** Linux 6.12 took it, but 6.1 rounds each frame to 32 bytes and counted 544. The main function now searches first, and passes the cell as an argument.
- **A hash map for the buckets' lists.** A SYN flood has gates claim every bucket, and the map would have grown by about 16 MB (calculated). An array of 6 MB holds two claims a bucket in place.
- **Two seeds of the simulation failed once this change had shifted their draws.** Neither cause was in the claims. A backend that died while detoured was counted as detoured for good. And a socket that was being moved at a drain's deadline lost its place under the cap.
- **`test_a_restart_loses_no_packet_on_the_fast_path` failed once,** on a machine with a load near 100, where the test took 17 s. Its client has stamps and needs no claim. We infer that the restart outlasted XDP's lease of 5 s, and did not trace it.

A model that did not write the change read the replaced tests. It found them as strict, but for the four that had a needed balancer rescue a client from an outline, before its claim had come. That ability is gone.
