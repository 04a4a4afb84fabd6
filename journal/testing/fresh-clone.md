# Two failures from a fresh clone

0.6.1's tests once ran on a machine whose host at times took half of its CPU, and two failed. Only the first is traced.

## `tc qdisc del` was refused

The kernel said that the qdisc had "ongoing filter requests". A request about one filter takes a reference to the qdisc, and then waits for the network lock. A deletion that gets the lock meanwhile is refused.
A gate asks about its filters all the time, and on a busy machine both wait in the same queue. So an operator could meet this too, as could seven tests.

| Option | Result |
| --- | --- |
| The tests try again | Not built. It mends no operator's command, and each new test would have to remember |
| The gate lists the device's filters, which takes no reference | Chosen. Beside a thread that asks without pause, 31 to 49 deletions of 50 were refused in five runs before, and none in ten runs after |

## The independent check

It broke `waits_are_short` ten times, and `tries_are_lost_only_to_faults`. The three waits that were shown were of 11 to 14 s, all of clients without timestamps on one backend. The record had gone.

**It did not recur** in 18 trials of that seed on 0.6.1, each on three cores. For six of them, a real-time thread on each core took half of it in random bursts of up to 0.2 s.

| Trials | Load | Longest wait that nothing excused | Tries lost in no fault |
| --- | --- | --- | --- |
| 12, three of them with a fault left out or moved | 0.45 to 1 | 4.4 s | None |
| 6 with stolen time, one with a fault left out | 0.6 to 0.9 | 7.1 s | Seven, in three trials. None was in a long wait |

### Guess 1: a timeout that an earlier outage had stretched

A client without timestamps keeps TCP's backoff until it has timed a new message. After an outage of over 6.2 s its timeout is 12.8 s, which fits the waits. Two things spoke for it.
Stolen time stretches the faults that the check makes by scripts, one from 4.6 to 8.3 s. And a trial leaves up to 22 such clients on the one backend that ails, near the time when all balancers crash.

But three trials that aimed a crash of all balancers at them broke nothing. A client that sent a second message during the outage gets a clean round trip from it. Only the quiet ones keep the timeout, and those rarely speak in a given second.
So this can explain one wait, as it has before, but hardly ten. We had written a change by which a client follows a late answer with another message, and dropped it. The check is as it was.

### Guess 2: balancers without one gate's claims

We restarted a gate with an empty disk and starved it to 2% of a core for 6.5 s. Meanwhile all balancers crashed and lost their disks, and an ACK flood came. The longest wait was 4.9 s.

### What the lost tries were

We read one of the seven. A new client's ACK and first segment reached a balancer in an ACK flood, and drew no lookup. Its SYN had been passed on twice, so its cookie named no likely gate.
A balancer whose ticks come over 50 ms apart pays for 1,000 such lookups a second at most, where it otherwise pays for 5,000 (`Allowances::best_effort_rate`). We infer that the flood used those up.
That would explain `tries_are_lost_only_to_faults` on a machine that stalls, and it is not mended.

## A third way to fail

`phones_connect` lets one call in 1,000 take over 10 s, which is about 32 at a load of 0.9. Those 18 trials had 0 to 15. An early build of 0.7.0, which placed SYNs as 0.6.1 does, had 32 and failed.

In the seed's first 10 s, five gates fall silent in turn while the router keeps rehashing. A SYN waits 2 to 3 s for each lost gate that may have answered a copy of it, and the waits added up to all seven of its first tries.
A bound on one SYN's whole wait would end that.

## TCP's backoff, once more

Of the next three trials of 0.7.0, one broke `streams_keep_moving`. The trial itself had lost a client's first 4.8 s, which stretched its timeout. Its next burst met the crash of all balancers, and it tried again 14.8 s later.
No fleet could pass that trial. [This was known](../lone-lost-packets.md#the-halt-and-the-share), and the check has no excuse for it.

The limit could stay if a dragged client exchanged one more message before its stream began, since that resets its timeout. That changes the workload, and is not built.

## The emulated kernel

`make kernels` failed once on a loaded machine, before any of our programs ran: Linux 6.12 hit an `int3` 2 s into its boot. We take that for one emulated core running code that the other was patching, and did not reproduce it.
The two cores now take turns in one thread. The check used little more than one core anyway.
