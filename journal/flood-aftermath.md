# A flood at Kestrel's size, after the new gate

## The problem

In 0.3.0 [flood-aftermath.toml](../lab/scenarios/flood-aftermath.toml) broke a million connections and the fleet never recovered.
It should pass on 44 machines of 8 cores. With the new gate the collapse was gone and nothing was reset, but five runs failed by long waits.
It [passed on the seventh](#with-the-cheaper-lab).

The machines were virtual (AMD EPYC, Linux 7.3 and a few with 6.18), on shared hosts, and joined by a user-space tunnel on their own
cores. Balancers ran XDP and shared them with everything else. A sampler read each machine's CPU and each balancer's metrics every 5 s.

## The first five runs

All held 9,000,000 connections at a million packets a second. A try before them did not start, since Linux 6.18's verifier refused that hour's XDP program.

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Commit | `e094dc1` | `c3e75e1` | `4ceed1e` with `38b65b8` | `e4ab5fb` with `961bef0` | the same |
| Waited over 10 s | 434,143 | 33,095 | 31,212 | 4,211 | 3,173 |
| Reset | 0 | 0 | 0 | 0 | 0 |
| Reached another server; strays; failed the final check | **2; 6; 20** | 0 | 0 | 0 | 0 |
| Worst propagation, ms | 2,467 | 5,072 | 3,538 | 1,974 | 3,290 |
| Worst share error | 11.7% | 6.3% | 4.8% | 5.5% | 6.3% |
| False withdrawals | 4,984 | 1,051 | 1,386 | 1,426 | 233 |
| Added wait, p99 | 17.3 s | 1.6 s | 1.9 s | 1.1 s | 0.55 s |
| Most CPU that a host took from one machine | 48% | 45% | 50% | 46% | 24% |

Before each of the last three runs we replaced that machine. Each time another lost its CPU in turn, less so in the last.

## What each run taught

**1. Chance passed for a cookie.** Two live connections were accepted by a second server, and a killed backend's phone was sent to another host.
After a flood some 13 gates claim each bucket, and all take cookies that their caches do not know. So 13/16,384 x 2/1,024, or 1.6 in a million lookups,
found a gate that called the packet its handshake's end (calculated), and there were 8.9 million. The balancer believed it when the true owner, on the
overloaded machine, had not answered in three rounds. No run on one machine makes that many lookups. Now no cookie wins while a gate with better evidence has
not said no, and the gate counts the timestamp's echo.

The waits were mostly the lab's. Its link's three receivers fell behind on machines that were 13% idle. On a slice of four machines, each with
about one machine's share of the load:

| The lab | Waited over 10 s | False withdrawals |
| --- | --- | --- |
| As it was | 4,223 | 1,172 |
| Six receivers at a higher priority, phones that wake every 4 ms, and 11% more load | 732 | 0 |
| And fakes start on their balancer's machine. The ACK flood is halved, to cost as many lookups a machine as at full size | 0 | 0 |

So since run 2 a fake crosses between machines once, and not twice. That spares the lab's link and not the product, which gets every fake.

**2. That change had a fault.** A router that lost sight of the other balancers sent its own the whole fleet's fakes: 125 million went out for 106 million.
We took that for the cause of the waits. It was not: with it mended, run 3 had as many.

**3. Every fourth machine was the busiest.** Backends were dealt out by index, and 44 is a multiple of the four weights, so those machines had
all the backends of weight 3. Each weight is now dealt out in turn. Also, the ACK flood bought 200,000 lookups a second, 175,000 of them for no
owner, and took the balancers from 8 cores to 19. Their budget for such lookups fell from 5,000 a second to 1,000, and they now take 11 to 14.
Run 4 had both changes, so it does not show what each gained.

**4 and 5. The slowest machine decides.** In the floods the median machine was 82% busy. In run 4 one that had lost 29% of its CPU had most of the link's drops. In run 5
it was one that was 96% busy with the same work as the rest, and the slow change was to its balancer. We did not trace the waits to those machines one by one.
Only the lab's own `loss` excuses a wait, so both runs stand as failures.

## With the cheaper lab

By then balancers [shared the watch](health-at-scale.md), XDP [shed SYNs](syn-shedding.md), and the lab [reported its own drops](lab-tunnel.md).

| | 6 | 7 |
| --- | --- | --- |
| Commit | `01b9546` | `decda25` |
| Machines | the first 44 that came | the steadiest 44 of 76 that had just run another scenario |
| Waited over 10 s | **36,106** | 0 |
| Reset; strays | 0; 0 | 0; 0 |
| Worst propagation, ms | 1,921 | 1,216 |
| False withdrawals | 488 | 404 |
| Packets that the lab dropped | 2,793,696, all on one machine | 0 |

In run 6 the flood itself was clean. One machine's host began to take a quarter of its CPU 20 s after the flood, and every long wait overlapped a drop or a hold in the lab. We blamed a single thread in the tunnel, since the machine
was only 65 to 80% busy, but with the stolen time it was full. Before run 7 the tunnel got a lane for each core and routers read more at a turn. We cannot say how much those did, and how much the choice of machines.

In run 7, 0.12% of messages waited over 1 s during the floods, and 0.02% in the five seconds after them and from then on. Its false withdrawals were not traced; one machine lost up to 75% of its CPU.

## The overload ends with its cause

| Run 5 | Before | SYN flood | Both floods | The next 3 s | Then, until the rehash |
| --- | --- | --- | --- | --- | --- |
| Messages that waited over 1 s | 0.03% | 0.35% | 1.9% | 0.07% | 0.02% |
| The median machine, busy | 61% | 78% | 82% | | 66% |
| Cores of all gates' processes | 25 | 27 | 27 | | 28 |
| Backends that the median balancer thinks silent (60 are, from 60 s) | 0 | 0 | 60 | | 60 |

The largest balancer held 122 MB. The flood left it 11.6 million claims in place of 9.7 million.

## Too few machines

[too-few-machines.toml](experiments/too-few-machines.toml) has 800,000 connections on four machines, under five times their share of the floods. One run each,
the new one before the changes above and before balancers answered BFD:

| | 0.3.0 | The new gate and budgets |
| --- | --- | --- |
| Waited over 10 s | 99,182 | 121,350 |
| Reset | 3 | 0 |
| Messages that waited over 1 s: in the flood | 60 to 83% | 61 to 72% |
| 0-4, 4-8, 8-12 and 20-24 s after it | 8.4, 3.0, 1.5, 0.2% | 7.3, 3.1, 1.8, 0.4% |
| Cores of all gates' processes: before, in, and 10-20 s after | 1.5, 10, 5.1 | 1.0, 2.7, 1.8 |

We expected 0.3.0 to collapse, and it did not: with 8 balancers and 164 backends its polls are too few to feed on themselves. So this shows only that
phones wait and none is reset. The tail looks like TCP's backoff, since the lab's link dropped nothing once the flood was over. `waits_by_second` now counts
apart the messages that no backoff delays.

## On one machine

[overload.toml](../lab/scenarios/overload.toml) gives each balancer 0.03 of a core, about what it needs at rest. On an idle machine of 8 cores, one run each:

| | 0.3.0 | New |
| --- | --- | --- |
| Waited over 10 s, of 12,000 | 384 | 0 |
| Messages over 100 ms late, 14 to 25 s after the flood | 3 to 13% | 0% |
| The same two at `--scale 0.25` | 156; 2 to 19% | 0; 0% |

On a busy machine the small copy once failed with the new code too: 61 phones without timestamps waited, until 16 s after the flood. We did not find why.
The lab then made a starved process repay its debt for up to 10 s, which may have been part of it. With a load average over 100 it also failed without XDP (2,188 waits) and without stamps (3), where
far more packets need the starved process, so the test has both.

## What a fake SYN costs a gate

[flood_cost.py](experiments/flood_cost.py) floods one backend for 20 s and watches for 130 s more, on a busy machine. CPU is the process's, without its BPF programs.

| Fake SYNs a second | Packets sent for each: 0.3.0, new | Cores in the flood | Cores in the next 10 s (0.004 at rest) | Resident MB afterwards (12 and 13 before) |
| --- | --- | --- | --- | --- |
| 100 | 7.00, 1.60 | 0.035, 0.005 | 0.011, 0.004 | 12, 13 |
| 2,000 | 6.69, 1.03 | 0.227, 0.009 | 0.063, 0.004 | 16, 13 |
| 30,000 | 1.81, 1.00 | 0.979, 0.018 | 0.094, 0.006 | 37, 17 |

## 300 gates on one machine

`change-storm` began to miss deadlines, with drains acknowledged after 10 to 20 s. We suspected the API's new limits. But 300 gates were taking 17 to 21 cores even at rest,
half of it in opening files under `/proc/sys/net`: every namespace's entry of one name is on one hash chain. A real host has one namespace, so the lab now gives each gate its
own `/proc`, and they take 3.7. The runs above, with 41 gates to a machine, came before that.

They also came before floods got more threads and a low priority. A flood's thread now runs the gate's program too, and on a busy machine one sent only 64% of `small-fleet-flood`'s
fakes. More threads alone starved the lab's phones, and six waited over 10 s. At a low priority they give way first.

## On one machine

39d4018 passed every row in its one run at `--scale 0.002` on 32 cores, with all 48 balancers and 1,800 backends: 18,000 connections, none broken, no false withdrawal, and 69 ms for the slowest change.
At that scale the floods are 212,000 flows, so it tries the fleet's size and not its capacity.
