# A balancer that is short of CPU

## The problem

A busy balancer must stay in ECMP, and hold a change within 3 s. At 3% of a core in [overload.toml](../lab/scenarios/overload.toml) it was withdrawn at times, and the scenario failed one run in 16.
Our guess was that starved gates bounced SYNs through its process. The samples showed no sign of that. Timers round each part of its loop showed the causes below.

Figures are from a virtual machine of 8 cores that ran nothing else, on a shared host. The lab starves a process by stopping and resuming it, and a fifth of its share goes on that.

## Why it was withdrawn

1. **`ppoll` does not count the time that a process is stopped.** An idle thread's wait of 50 ms took over a second (calculated), so it looked stuck. `poll` keeps its deadline.
2. **Progress was shown only between batches.** Sending 300 datagrams took 6 to 10 ms of CPU and up to 0.7 s, and the next batch of answers 0.5 s more. It is now shown after each message and each 32 datagrams.
3. **Fakes' lookups were paid for by the clock,** a thousand a second whether or not the thread had run. They filled those batches, and were still being worked off 8 s after the flood. A late tick now earns 20.
4. **A virtual link that lost everything for 250 ms lost its XDP program for good.** Found by reading. One that has worked now gets 5 s.

| overload.toml, XDP | False withdrawals, by run | p99.9 wait, s | Longest wait, s |
| --- | --- | --- | --- |
| Before | 2 | 4.1 | 6.4 |
| With 1, and [shedding](syn-shedding.md) | 0, 4, 0, 0, 0, 3 | 3.0 to 7.3 | 4.6 to 12.2 |
| With 2 and 3, and a cheaper lab | 0, 0, 0, 0 | 0.8 to 1.0 | 1.5 to 2.2 |
| With all on this page | 0 in six | 0.7 to 2.1 | 2.1 to 5.6 |

The worst run of the second row had a profiler attached. The last row's three worst ran while the host was busier; beside the others, the code without the last change below had a longest wait of 2.1 s twice, against 2.1 to 4.8.
`hover_balancer_stalls_total` now counts each lapse, so a withdrawal without one is not the process's doing in XDP.

## Slow is not stuck

At 1.5 to 2% of a core it was still withdrawn at times. Smaller pieces of work only move the share at which one takes a second. Also the control thread alone renewed the pulse, so its delay and the packet thread's added up.

The thread that answers hellos now renews the pulse too. A thread that has finished nothing for 100 ms is judged by its CPU clock (`vital_sign.hpp`). If the clock creeps, the thread is starved, and counts as at work for up to 4 s.
If it stands still the thread is blocked, and if it gains 25 ms it is spinning. Those two still end the pulse in about a second.

In the flood of `test_flood_delays_change.py`, at 0.8% of a core, false withdrawals fell from 8 to 0. That is one run each on three busy cores, and the second sent only 1.1 M fakes against 1.8 M. The two changes were not measured apart.
At that share a change still took 3.1 and 4.6 s. At the test's 1.5% it took 0.17 s.

A profile showed 13% of a starved process's time going on the search of the host's UDP sockets. A search that takes long is now repeated after up to 5 s. That saved about 1 ms in each second without XDP, and nothing that we could see with it.

## Why a change was late

The independent check saw a starved balancer use a set that was 3.07 s out of date, and we suspected the table's build. That took 0.7 to 1.3 s, but a change also waited 2.6 s to be read, and the finished table 0.5 to 3.4 s to be taken: each is one turn of the loop.

So a balancer whose tick is 50 ms late deals out a plain table by weight at once, and takes Maglev's when it comes. Tables may differ between balancers, so this is safe. Its price is that handshakes without timestamps that are under way
need a lookup, which is why a punctual balancer does not do it. It also reads changes between the pieces of a long turn.

| Worst propagation in [starved-changes.toml](experiments/starved-changes.toml), s | XDP | Threads |
| --- | --- | --- |
| Before | 2.6, 2.8 | 3.7, and one run in which both were withdrawn |
| A plain table at once | 0.8, 1.1 | 1.2 to 2.8 in eight; 6.2 on a busy machine |
| And changes read between pieces | 0.5, 0.6, 0.8 | 1.0, 1.0, 1.6 |

A queue for sets alone, apart from greetings, was not built.

## Its lookups go to its peers

In `grey/starved.toml` one balancer's process has 1% of a core when the routers rehash, and 339 connections waited over 10 s for lookups. It may not withdraw, since its XDP program still forwards everything else.
So while a fifth of its time is spent in late ticks, it names deputies, and XDP sends them each packet that needs a lookup. Then none broke, and the p99.9 wait fell from 27 s to 0.12 s (one run each).
Deputies are named only if half of the peers are sound and not starved, so an overload of the whole fleet moves no work.

Put inside `decide_arrival`, that one step took the verifier of Linux 6.1 from 316,000 steps to 872,000. As a global function of its own it costs next to none.

## Without XDP it still fails

At 3% of a core a thread forwards about 200 packets a second, and overload.toml gives it 2,000 to 2,700, to the end. So 5,016 connections wait over 10 s (5,146 before), and 1,345 in `starved-balancers.toml`. 0.3.0 had 472 there, and
was withdrawn more; we keep a balancer in, for the reason in [hellos.md](hellos.md). Three things did not help:

- **Throwing a stale queue away** ([the patch](experiments/discard-stale-queue.patch)). A full socket is 40 s of such a thread's work. Long waits fell from 1,450 to 1,009 in `starved-balancers.toml`, but rose from 5,007 to 7,870 in the flood. One run each.
- **Moving a search of the host's sockets off the thread that answers hellos.** It takes 2 ms, so we kept the move, but `starved-changes.toml` had 11 to 15 false withdrawals with it and 10 to 15 without. Those remain, 3 to 14 a run, and are not traced further than
  this: the one run that was sampled showed no stall, so that thread was probably late.
- **Shedding SYNs once the queue has stood for 100 ms,** however short it is ([the patch](experiments/backlog-by-time.patch)). Long waits fell from 1,430 to 1,208, but the share that connected fell from 95% to 90%. One run each, at `--scale 0.25`.

No order of work can mend this case. Before the flood, and before the brakes take hold, the packet thread alone uses 43 to 47 ms a second, and the whole process is then given 30. Its largest cost is `sendmmsg`, which on a veth also runs the receiver's stack.
Phones already wait over a second before the first fake comes. These figures are from a machine with a load of about 100.

## Too few machines

[too-few-machines.toml](experiments/too-few-machines.toml) at `--scale 0.25` on one machine: 200,000 connections, and every core full from 20 to 60 s. The lab could send two thirds of the fakes. One run.

| Messages that no backoff delays | Before | 20 to 60 s | 62 s | 63 s | 64 s | 70 to 100 s |
| --- | --- | --- | --- | --- | --- | --- |
| Waited over 1 s | 0.17% | 88% | 88% | 46% | 0.6% | 0.44% |

None was reset, no balancer was withdrawn, and 4,300 waited over 10 s. Waits over 100 ms were back at 1% by 66 s. The 0.44% that stays is the scenario's loss, we think, met by timeouts that the flood has stretched.
An earlier run never recovered, with 13,626 unanswered at the end: the lab's phones sent their arrears faster than they read answers, and its routers dropped them. That was mended in the lab.

## A lost host on a busy machine

host-loss.toml at `--scale 0.2` once gave a p99.9 of 736 ms. It gives 227 and 250 ms on this machine, and 319 beside 24 busy loops, with the code before these changes and after. We could not repeat the 736.
It is about two retransmissions, so the route outlived the first. The lab's router counts at most half an interval for each of its turns, and so would notice late on a machine that keeps it waiting; the balancer has no part in that.
