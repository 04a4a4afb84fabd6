# The dense gate, again

> This is about the gate of 0.3.0, whose code is at the tag `v0.3.0`. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

With [the shortcut](gate-shortcut.md) in the kernel, `gate-dense` (a million connections and 500,000 packets/s on one backend) had
passed three runs. Then it failed two. In the last, at `69a7fd9`, 332 connections waited over 10 s, 34 that no server had accepted were
reset, and 98.4% connected in time; with threads, 178,376 waited. Even the runs that passed had 590 to 696 ms at the 99th percentile of
the wait, and `gate-kestrel`, which hardly loads the machine, had 113 to 233 ms that nobody could explain.

## Steps

The numbers in this table **come only from the commit messages**. We have no record of their runs, and no figure for one step alone at full size.

| Commit | Where | What was wrong | Change |
| --- | --- | --- | --- |
| `3618158` | gate | The first lane also answered every poll and asked the kernel about every new socket, under the lock. The gate opened under 30,000 connections a second with cores to spare, and that lane's flows starved | Control has its own thread, and releases the lock to send and to ask. Lanes spin briefly before they sleep |
| `0b4a820` | gate | Each poll searched a tree of a million claims once for each change, and each change of phase twice, under the lock | Fewer searches |
| `103dc12` | lab | The busiest phones dial first, and all landed in one chat process. It was full, which put over half a second on the 99th percentile | The kernel deals phones out over several listeners |
| `41abeaf` | lab | A router read no more replies than phones' packets, so its socket overflowed and both ends retransmitted | Replies first. Overloaded by a fifth, a run had a ninth as many waits over 10 s |
| `00a6eef` | lab | A gate's thread takes 22 µs a packet, so it was full at the 60,000 a second that the lab planned for | A thread for each 25,000. Full size had the most, eight, already |
| `8935487` | lab | One router got all 5,000 of `gate-kestrel`'s final checks in a tenth of a second | The check is paced |

The scenario files and the checker did not change.

## Before and after

0.2.0 (`bf86675`) and `5a9ac09` ran in turn, each with its own lab, on an otherwise idle 32-core AMD EPYC virtual machine with Linux 6.18.
The last column is how long its cores waited for the host, summed over that run and two of `gate-kestrel`.

| `gate-dense --engine xdp`, in order | Verdict | Opening, s | Connected in time | Packets/s | Waits over 10 s | Median wait, ms | p99 | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | passed | 46 | 99.95% | 497,485 | 0 | 12 | 827 | 8 |
| After | **failed** | 23 | all | 354,401 | 7,674 | 655 | 8,651 | 426 |
| Before | **failed** | 52 | 99.96% | 469,749 | 83 | 328 | 4,391 | 160 |
| After | passed | 24 | all | 502,294 | 0 | 14 | 967 | 85 |
| Before | passed | 47 | 99.95% | 496,123 | 0 | 50 | 1,040 | 24 |
| After | passed | 23 | all | 497,865 | 0 | 10 | 122 | 21 |

Two more runs after, on another such machine, passed with 209 and 118 ms at the 99th percentile, having waited 29 and 11 s.

We had expected the old code to fail and the new to pass. Each passed two of three, and the two failures were the two runs that
waited longest for the host.

To tell the gate's share from the lab's, the new lab then ran both products in turn, four times each. All eight runs passed.

| In the new lab | Opening, s | Connected in time | p99, ms, in order | Waited, s, in order | `gate-kestrel`'s p99 |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 47-58 | 99.94-99.96% | 1,327, 199, 83, 39 | 283, 50, 17, 8 | 3.3-3.5 |
| `639391b` | 23 | all | 688, 109, 95, 311 | 54, 19, 12, 10 | 3.2-3.4 |

So **the gate's gain is the opening**: half the time, and no phone late, where 0.2.0 used half of the 0.1% that may be. **Both shorter tails
are the lab's**, and no gain in the product. The last pair, 39 against 311 ms on an equally quiet host, is a reason to look again; the other three do not bear it out.

| `gate-kestrel`, three runs each | Process | BPF programs | Median wait, ms | p99 | Memory, MB |
| --- | --- | --- | --- | --- | --- |
| In the kernel, before | 1.3-1.7% | 1.0-1.3% | 1.7-1.8 | 119-197 | 13.5-13.7 |
| In the kernel, after | 1.3-1.5% | 0.9-1.1% | 1.5-1.7 | 3.3-3.5 | 13.9-14.6 |
| Threads, before | 12.3-12.5% | | 3.0-3.1 | 60-172 | 11.2-11.8 |
| Threads, after | 10.5-12.5% | | 2.6-3.0 | 4.4-4.7 | 12.3-12.5 |

Since 0.2.0 the gate had also gained its control thread,
[revived handshakes](reviving-handshakes.md) and the `loans` file. Together they cost no CPU that these runs can see, and under 1 MB here. A dense
gate went from 247 MB to between 243 and 261.

## What still fails, and why

A second machine, with Linux 7.3, ran the same fleet on 18 to 20 cores where the first needs 28. It passed everything at the first
try: three runs in the kernel, one with threads, and `million.toml`, which had never passed. On the first machine the last two fail.

- **In the kernel**, the bottleneck is the machine. Routers take 17 cores, the server 6 and phones 4.5, which leaves a tenth for a
  noisy host. We profiled the routers at a quarter of the size. They spend 89% in system calls, because a packet's whole way, through the
  fabric, the balancer, the gate and the server's TCP input, runs inside their `sendmmsg` (62%), and the phone's TCP input inside their
  `write` (18%). The gate's inbound program is 4%. So there is little to win in the lab's own code, or in the gate's.
- **With threads**, the run that passed took 25 cores, 6.1 of them the gate's. At 1.5 times the cost that is 37 cores, and 9 for a gate
  of eight threads (calculated). The first three runs that failed had 105,511, 281,932 and 691,137 waits over 10 s, in the order of their waits
  for the host: 96, 220 and 665 s. In the worst, one phone was reset before any server had accepted it; we did not find out why. A fourth had 80,287.
- **`million.toml`** took 26 cores where it passed, so about 39 on the other. There it reached 60% of its rate.

## The balancer, timed again

Its code had not changed since `b6b21b7`, but Katran was built afresh, and the machine was faster. The round trip over veth went from
3.7 to 7.1 M packets/s, and from 3.2 to 3.4 times Katran. The stamped row with uneven traffic at 187,500 flows **fell from 6.8 times
Katran to 4.0**, since Katran went from 796 to 372 ns and we from 117 to 91. We suspected its LRU, which had had 10 million entries in that row
and now had 500,000, but with 10 million it was 3.9 to 4.8. The ACK flood fell from 3.9 to 2.6. Katran's time is cache misses and
ours is mostly the harness, so a busy host flatters us. [A program for one packet alone](xdp.md#the-last-instructions) was 5 to 11% faster
than ours, and the row needs 19%.

On the slower machine the round trip made 5.4 M, and the bare forwarder 6.0. So whether 6 M is met depends on the machine.

## What is left

- A dense gate has never had a machine to itself, so its own ceiling is unknown.
- With threads it collapses under overload, where it should only slow down: the phones' rate is kept up by retransmissions.
- Threads miss the target at Kestrel's load by over two times, for [the reason they always did](gate-speed.md).

Today's figures are in [docs/performance.md](../docs/performance.md#a-backend).
