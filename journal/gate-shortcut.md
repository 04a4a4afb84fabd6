# Making a gate in user space fast

> This is about the gate of 0.3.0, whose code is at commit 5bf14ee. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

The gate cost about 40 µs for each packet from a phone. The targets were 5% of a core at Kestrel's load, and 500,000 packets/s on a backend with a million connections. It took 12.8%, and the dense
backend broke 448,269 connections while the gate's eight threads used 2.4 cores.

That failure was hidden at first. Six runs showed the full rate before our time limit cut them off, which looked like success. But the rate counted retransmissions.

## Tuning the loop, which ran out

A profile gave `poll` 36% (25 points of it switching tasks), `write` to the TUN device 29%, `sendmmsg` 17% and the reads 7%. That ruled out io_uring, since the time was in sleeping and in the stack, and
UDP GSO and GRO, which want runs of equal size. So we let packets gather. These are six runs of each, side by side on a quiet machine:

| Longest rest | Share of a core | Median added wait, ms |
| --- | --- | --- |
| none | 15.2% (14.5-19.5) | 1.7 |
| 0.5 ms | 16.1% (15.7-19.3) | 2.1 |
| **1 ms** | 12.0% (11.3-14.6) | 2.9 |
| 2 ms | 9.6% (9.5-11.4) | 4.0 |
| 4 ms | 8.3% (8.0-9.9) | 5.2 |

We had expected any rest to help. Half a millisecond was worse than none, probably because a short timer is dear in a virtual machine, and even 4 ms missed the target. At 2 ms the p99.9 wait was already 8 to 10 ms.
A rest of 250 µs in the balancers gained them nothing (1.05 cores against 1.03) and was taken out. One lock for a batch, not for a packet, let a reduced dense run end in 31 to 41 s where it had not ended in 50.

## The shortcut

The process had to stop seeing most packets. But the gate's safety was its record of sequence numbers, which whatever passes a packet must move on. Only the last option was built.

| Where the numbers live | Why not |
| --- | --- |
| In the kernel's own socket, read by `bpf_sk_lookup_tcp` | The RST that most needs proving leaves when the socket is gone. **This was the wrong call:** it is today's design, with a small record written as the socket ends |
| In socket storage | The same, and a process cannot read it without the server's descriptor |
| In a BPF hash map | An element is reused at once, so a packet in flight can write into a stranger's record. Taking an entry back can lose an update |
| A state machine for each thread | It leaves the wake-ups, and claims and polls would have to be merged |
| The state file, mapped into BPF | A mapped array is not sparse: 256 MB a gate (calculated) |
| **Loans: a second, small copy in flat shared memory** | Chosen. One function runs in threads, in the kernel and in the simulation |

It passed only ordinary segments of open connections, and a test compared every verdict and byte of 80,000 packets with and without it. We first meant to merge the two copies by taking the later number.
But a fast connection laps the 32-bit circle between two sweeps, so "later" means nothing, and the loan had to be the truth while it lasted.

| Three alternating runs, quiet machine | Process, share of a core | BPF programs | Median added wait, ms |
| --- | --- | --- | --- |
| 0.1.0 | 12.2-13.7% | | 3.1-3.3 |
| Shortcut in threads | 12.2-12.6% | | 3.0-3.1 |
| Shortcut in the kernel | 5.3-5.4% | 1.0-1.1% | 1.8 |
| That, without the lab's probes | 1.3-1.7% | 1.0-1.3% | 1.7-1.8 |

Threads gained nothing, since their cost is waking up. Part of the kernel's gain only moved: the chat server's share rose from 3.6% to 6.9%.

### What went wrong

- **We blamed the remaining 5.3% on each phone's first message.** Mending that gained nothing here. It was the lab's own probes, 2,400 SYNs a second, which all reached the benchmark's one gate.
  The change did matter on a dense backend, where the process went from 0.74 of a core to 0.11 (one run each, with other changes).
- **We blamed the record's lag for long waits after a restart.** With 200,000 connections, 77 waited over 10 s with the kernel's shortcut, 562 with threads and 9,935 with 0.1.0, so it was not the lag. Probes were crowding phones out. At
  32 a tick instead of 256, p99 fell from 328 to 135 ms.
- **`bpf_l4_csum_replace` leaves a checksum alone if the buffer's is marked unfinished,** as a tunnel's is after a virtual link. Only the test of fragments showed it.
- **Replies left by one named device,** since `bpf_fib_lookup` needs the GPL. When the default route moved, every lent connection stalled.
- **A stamp computed from the clock alone** could not take an adopted connection for up to 16 s. Only 48 of 200 carried on through a pause.

## The dense backend, and whose gain it was

The dense scenario then passed three runs and failed two. The gate got a control thread, since one lane had also answered every poll under the lock. The lab got three fixes: the busiest phones had all landed in one chat process, routers read too few
replies, and the final check came as one burst.

We expected the old code to fail and the new to pass. Run in turn on an idle machine, each passed two of three, and the two failures were the runs whose cores had waited longest for the host (160 and 426 s, against 8 to 85).
So we ran both products in the new lab, four times each, and all passed:

| | Opening a million, s | Connected in time | p99, ms | p99 at Kestrel's load, ms |
| --- | --- | --- | --- | --- |
| 0.2.0 | 47-58 | 99.94-99.96% | 39 to 1,327 | 3.3-3.5 |
| The new gate | 23 | all | 95 to 688 | 3.2-3.4 |

**The gate's gain was the opening. The shorter tails, down from 119-197 ms at Kestrel's load, were the lab's.** In the kernel the limit was the machine: routers took 17 cores, 89% of it in system calls, and the gate's program was 4% of that.
With threads the gate collapsed under overload, with 80,287 to 691,137 waits over 10 s.

Timing the balancer again on a faster machine taught the same. With no change of code it fell from 6.8 times Katran to 4.0, since Katran went from 796 to 372 ns and we from 117 to 91. We suspected the size of its LRU, wrongly.
Katran's time is cache misses and ours is mostly the harness, so a busy host flatters us.
