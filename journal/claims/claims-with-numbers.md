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

## What went wrong

- **The search as a call from the decision.** Linux 6.12 took it, but 6.1 rounds each frame to 32 bytes and counted 544. The main function now searches first, and passes the cell as an argument.
- **A hash map for the buckets' lists.** A SYN flood has gates claim every bucket, and the map would have grown by about 16 MB (calculated). An array of 6 MB holds two claims a bucket in place.
- **Two seeds of the simulation failed once this change had shifted their draws.** Neither cause was in the claims. A backend that died while detoured was counted as detoured for good. And a socket that was being moved at a drain's deadline lost its place under the cap.
- **`test_a_restart_loses_no_packet_on_the_fast_path` failed once,** on a machine with a load near 100, where the test took 17 s. Its client has stamps and needs no claim. We infer that the restart outlasted XDP's lease of 5 s, and did not trace it.
