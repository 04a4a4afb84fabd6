# The gate's cost

> This is about the gate of 0.3.0, whose code is at the tag `v0.3.0`. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

The gates were the largest cost in every lab run, at about 40 µs for each packet from a phone. The targets were 5% of a core
at Kestrel's load, which is 15 µs a packet (calculated), and 500,000 packets/s on a dense backend. These steps reached neither.
Today's figures are in [docs/performance.md](../docs/performance.md).

## Where the time went

`perf record -e cpu-clock -g` on four gates at 3,300 packets/s each, on a busy machine:

| Call | Share | Of which |
| --- | --- | --- |
| `poll` | 36% | the switch of tasks, 25 points |
| `write` to the TUN device | 29% | the kernel's own IP and TCP input, and waking the server, 20 |
| `sendmmsg` | 17% | the lab's fabric, 9 |
| `recvmmsg` | 5% | |
| `read` from the TUN device, the empty ones included | 2% | |

That ruled out several ideas before they were built. The empty read is too small to matter. io_uring saves entries to the
kernel, but the time is in sleeping and in the stack. UDP GSO and GRO want runs of equal size, which chat does not make.

## Step 1: wake less often

`Pacer` is a token bucket for wake-ups. A quiet gate loses nothing; a busy one lets packets gather. We tried five lengths
of rest on `lab/bench/gate-kestrel.toml`, side by side on six cores each, six times, on a quiet machine.

| Longest rest | Share of a core | Median added wait, ms |
| --- | --- | --- |
| none | 15.2% (14.5-19.5) | 1.7 |
| 0.5 ms | 16.1% (15.7-19.3) | 2.1 |
| **1 ms** | 12.0% (11.3-14.6) | 2.9 |
| 2 ms | 9.6% (9.5-11.4) | 4.0 |
| 4 ms | 8.3% (8.0-9.9) | 5.2 |

We had expected any rest to help. Half a millisecond was worse than none, probably because setting a short timer is dear
in a virtual machine. Even 4 ms misses the target. We took 1 ms: at 2 ms the 99.9th percentile of the wait was already 8.4
to 10.1 ms in five runs (39 in the sixth), and a graceful stop is to stay under 10.

A later comparison with `first-working` showed a smaller gain, with ranges that overlap. That is the one in the manual.

## Step 2, taken out again: the same for balancers

A rest of 250 µs in the socket engine, on `one-drain` (12,500 packets/s a balancer), two runs each:

| | Balancers' cores | Gates' cores | Routers' cores | Median added wait, ms |
| --- | --- | --- | --- | --- |
| No rest | 1.03, 1.04 | 1.54, 1.58 | 1.23, 1.23 | 2.14, 2.14 |
| 250 µs | 1.05, 1.06 | 1.56, 1.60 | 1.09, 1.13 | 2.24, 2.24 |

Only the lab's routers gained. The manual's runs of `gate-kestrel`, whole scenarios and the full-size dense backend were
made while this rest was still in.

## Step 3: one lock a batch

The threads share one state machine, and locked it for each packet. Now they judge a batch under the lock and write it
afterwards. A batch breaks after a finished handshake, because the gate may next ask the kernel what became of it.

On `gate-dense.toml --scale 0.3`, three runs with a lock for each packet all failed to end within our limit of 50 s. With
a lock for each batch, and step 2 taken out, they ended in 31, 31 and 41 s, though only one held every promise.

## A figure that misled us

Six early runs of the full-size dense backend showed a million connections and 500,000 packets/s, and our time limit cut
them off in the final check. That looked like success. But the rate counts what phones send, retransmissions included. The
run that we let finish broke 448,269 connections, while the gate's eight threads used 2.4 cores.

We did not find out why. The suspects are the one lock, which the sweeper holds while it asks the kernel about up to
20,000 sockets a second; a turn that reads no more replies than requests, though a request can cause two; and the
lab's lower priority for backends. Nor did we find the cause of that run's six resets.

## What came next

[The shortcut](gate-shortcut.md) took established connections out of the lock, and out of the process. It also showed that
the figures for Kestrel's load on this page include 2,400 SYNs a second of the lab's own.
