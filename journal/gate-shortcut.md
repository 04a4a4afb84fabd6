# The gate's shortcut

> This is about the gate of 0.3.0, whose code is at the tag `v0.3.0`. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

The gate took 12.8% of a core at Kestrel's load, against a target of 5%, and a dense backend broke 448,269 of a million
connections while the gate's eight threads used 2.4 cores. [Tuning the loop](gate-speed.md) had run out: a third of the time
was waking up, and even a rest of 4 ms left 8.3%. So the process had to stop seeing most packets, and its threads had to stop
sharing a lock.

The difficulty is that the gate's safety is its record of sequence numbers. Whatever passes a packet must move that record
on, and the gate must be able to read it after the socket has gone, to prove a RST.

## Options

Only the last was built. The others lost on reasoning, and their sizes are calculated.

| Where the numbers live | Why not |
| --- | --- |
| In the kernel's own socket, read by `bpf_sk_lookup_tcp` | No table at all, which was tempting. But the RST that most needs proving leaves when the socket is gone |
| In socket storage | The same, and a process cannot read it without the server's descriptor |
| In a BPF hash map, with the gate copying entries in and out | An element is reused at once, so a packet still in flight on another core can write into a stranger's record. Taking an entry back can also lose an update, and a gate that is behind its kernel refuses the phone's ACKs for good. And it helps only the kernel, not the threads |
| A state machine for each thread, split by flow | Helps only the threads, and leaves the wake-ups. Claims, polls and the handshake ring would all have to be merged |
| The state file's own records, mapped into BPF | A mapped BPF array is not sparse: 256 MB for each gate. And the file's layout would be frozen into the programs |
| **Loans: a second, small copy in flat shared memory** | Chosen |

Flat memory is what the balancer already does, and it has the same reward: one function runs in threads, in the kernel and
in the simulation. That is how the design was checked before it met a real packet.

## What makes it safe

- **It passes a subset.** An ordinary segment of an open connection, with an ACK that is not late and an echo that changes no
  claim. The rules stay in one place, and a test feeds 80,000 packets to a gate with the shortcut and to one without, and
  compares every verdict and byte.
- **The loan is the truth while it lasts.** We first meant to merge the two copies by taking the later number. But the sweep
  reads a loan every 30 s, and a fast connection laps the 32-bit circle in that time, so "later" means nothing. Now the gate
  copies the loan in, and pushes its own steps back by compare-and-swap.
- **A recalled loan rests for a second** before its place is used again.
- **No loan before the kernel has a socket.** A segment that overtook a SYN cookie's ACK would draw a fatal RST.

## What it costs

A record now lags its connection by up to 30 s, so a gate that is killed leaves a state file that is behind. It already
probed every socket at its start; now it probes first those whose phones speak, and a graceful stop brings the records up to
date. What is lost: if the server aborts a connection while a killed gate is down, its phone may get no RST, and must time out.

We killed the gate of 200,000 connections at 20,000 packets/s to see what the lag costs. On five shared cores phones waited over
10 s: 77 with the shortcut in the kernel, 562 with it in threads, and 9,935 with 0.1.0. So the lag was not the cause. A tick sent
256 probes and a turn passed 64 packets, and the probes crowded the phones out. At 32 a tick, on eleven cores, the 99th percentile
of the wait was 135 ms where it had been 328, and the longest 1.4 s where it had been 1.2 (one run each).

Handing the old loans to the next process would close that gap. We left it, because it needs `CAP_SYS_ADMIN` or a pinned
map, and makes the layout a stored format. [It was closed later](lost-tails.md), in another way.

## What went wrong on the way

- **The checksum helper.** `bpf_l4_csum_replace` leaves a checksum alone if the buffer's is marked unfinished. After a virtual
  link the tunnel's is, though the phone's inside it is finished. Only the test of reassembled fragments showed it: every other
  packet was repeated through XDP, which sends no outer checksum.
- **Routing.** `bpf_fib_lookup` is only for programs under the GPL, so replies leave by the one named device. A review then moved
  the default route to a second link, and every lent connection stalled. We had refused such a route at the start, which
  was no help later. The gate now watches the routes, and takes its filters off while they disagree. The threads use the
  same loans, so nothing else changes.
- **Stamps ahead of the clock.** The first shortcut computed each stamp from the clock alone, so it could not take an adopted
  connection, whose stamp is rounded up, until the clock had caught up: 16 s at worst. The independent check paused a gate 4 s after
  a start with an empty disk, and only 48 of 200 connections carried on. The rule that no timestamp goes back is now shared too.
- **A wrong guess about what was left.** With the shortcut in the kernel the process still took 5.3%. We blamed each phone's
  first message, which went the long way because the kernel had not yet spoken, and made the gate ask the kernel after each
  handshake. That gained nothing here. A profile still showed writes to the TUN device: they were the lab's probes, a SYN to
  each of 48 balancers every 20 ms, all of which reached the benchmark's one gate. Kestrel's gates would share them 1,800 ways.

## Figures on the way

`gate-kestrel` on a quiet 32-core AMD EPYC virtual machine, three alternating runs, with the lab's probes still in:

| | Process, share of a core | BPF programs | Median added wait, ms |
| --- | --- | --- | --- |
| 0.1.0 | 12.2-13.7% | | 3.1-3.3 |
| Shortcut in threads | 12.2-12.6% | | 3.0-3.1 |
| Shortcut in the kernel | 5.3-5.4% | 1.0-1.1% | 1.8 |

So at this load the threads gain nothing: their cost is waking up. Part of the kernel's gain is only moved, since the server's
TCP input no longer runs on the gate's thread; the chat server's share rose from 3.6% to 6.9%, as its replies now carry themselves
out. Without the probes, one run on a busy machine gave 2.3% for the process.

Asking after each handshake did matter on a dense backend. At 300,000 connections and 150,000 packets/s, on 11 busy cores, the
process took 0.74 of a core before and 0.11 after, one run each; the probes and the number of routers changed between them too.
At full size, before that change, three runs reached 329,000 to 378,000 packets/s with 2,953 to 26,830 waits over 10 s, and no
reset. [The dense gate was taken up again](dense-gate.md) later. Today's figures are in [docs/performance.md](../docs/performance.md#a-backend).
