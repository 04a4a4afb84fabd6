# A full link is not a broken one

## The problem

With the balancers' links 74% full, a flood of 6 s left clients waiting until the run ended. Plain Maglev recovered in a second.
The metrics showed detours, splits, withdrawals and probes, but not which did the harm.

## Which remedy

[A patch](../experiments/remedies-off.patch) switches 0.6.1's remedies off by name. Four balancers carried 16,000 packets a second, each limited to 5,400 tunnelled
packets, and 24,000 fake SYNs a second came from 6 to 12 s. Each row is one run of 30 s, on three cores of a busy machine.

| Switched off | Waits over 100 ms after 14 s | Over 10 s | Withdrawals |
| --- | --- | --- | --- |
| Nothing | 20,797 | 10 | 5 |
| Withdrawals | 15,230 | 1 | 0 |
| Detours for missed polls | 25,946 | 28 | 9 |
| **Detours for loss** | **0** | 0 | 0 |
| All three | 0 | 0 | 0 |
| Trials, and so every remedy for loss | 0 | 0 | 0 |
| Plain Maglev | 0 | 0 | 0 |

So it is the detour. A detoured packet crosses two links, so one detour fills a peer, which makes its own. The withdrawals only followed. Splits were misdiagnoses:
a trial sent its large probes last, and a full queue drops the last.

## What cannot work

The first idea was to compare the delivered rate with the most that the link had carried. But TCP repeats what is lost, so a link that loses 30% at random soon
delivers its usual rate out of 1.43 times that. A link whose capacity is the usual rate looks exactly the same. One balancer can tell them apart only by what came first, or by its peers.

## The design

`LinkLoad` calls a loss congestion on any of three signs. Each was needed by some run.

| Sign | Without it |
| --- | --- |
| Most peers lose packets too | This is the steady state of any even overload |
| A surge came just before the loss | Peers' reports cross the same full links. They took 0.8 s, in which 23 detours tripled the first second's waits: 2,649 against 1,093 |
| It delivers a quarter more than before, and than any peer | A flood on few 5-tuples would chase one balancer after another out of service. Only a unit test has shown this |

A move also needs *room*, which each balancer publishes: none while it loses 8%, the most that it has delivered less its load for a minute after that, and no limit before.
So the first move onto an unknown link is a trial. That replaces a back-off timer, and a fall in the load allows the move again at once.
Probes get a share of the link, and clients' own sampled packets stand in for trials on a busy way.

## What was wrong at first

| How it showed | Cause | Change |
| --- | --- | --- |
| A move onto peers that were 90% full took 2.5 s to undo | A full queue drops bursts, so the median of eight ways read 2 to 12% where the links were about 20% over. Reference gates also kept counting those peers as better. And lost polls made the peers detour through the balancer that had left | The load uses the mean without the worst way. Most peers' own word is a veto. In congestion a poll's detour takes 12 misses. It is now undone in 0.3 s |
| At 90%, detours began 4 s after the flood had ended | A trial's 96 probes met a nearly full queue, and read 33 to 58% where clients' packets read under 10% | Fresh samples overrule a trial. The share of probes fell from 10% to 5%, and to 2% for a minute after congestion |
| In `grey/balancer-30` the lossy balancer left 3 s late | It saw a surge, probably as the routers dropped and restored it, and congestion lingered | A surge is measured against the slow average too, and lingers only 0.6 s |
| At 50%, a healthy balancer withdrew | The flood overfilled only two links of four, which is neither most nor far more than the peers | A surge lasts while the link delivers a quarter more than before it, and about as much as any peer |
| A simulated gate stayed silent for good | Both balancers' polls took one dead link, and polls changed port only during a detour. It is an old fault, which new random draws exposed | They also change after three misses |

A wrong guess: the slow undo was put down to the rule for deep queues, which hides a loss for 5 s. A log of each review showed that it never applied.

## What was seen

The scenarios are in `lab/scenarios/congestion`. Their limit spares only BFD, so it is harsher than the one above. Each row is one run, and the overload ends at 12 s. All ran while a silence was [excused](../health/stalls.md) for 2 s, and not 0.8 s.

| Scenario | Waits over 100 ms: in each second of it; at 12 s; at 13 s; later | Broken | Withdrawals | Build |
| --- | --- | --- | --- | --- |
| `links-50` | 250; 5; 0; 0 | 0 | 0 | The last |
| `links-75` | 760; 8; 0; 0 | 0 | 0 | The last |
| `links-90` | 1,160; 46; 2; 1 | 0 | 0 | The last |
| `backend-links` | 1,900; 66; 16; 7 | 0, and 1 in an earlier run | 0 | Before the last three changes |
| The same, plain Maglev | 1,800; 72; 17; 6 | 0 | 0 | |
| `router-links` | 2,400; 189; 81; 57 | 0 | 0 | Before the last three changes |
| `mixed`, two runs | They end with the stalls | 0 | **1**, 0 | The last |

The lab's Maglev sends its hellos as ordinary packets, so `limit` drops it from the routers. With 90% that made 54 false withdrawals, and is no fair comparison.

Nine of the 17 scenarios of `grey` ran, on the last two builds, and each passed. Their p99.9 waits, beside those of [measured paths](../measured-paths.md#what-was-seen), were: `one-link` 17 ms (17), `uplink-30` 24 (31),
`balancer-large` 26 (42), `backend-large` 208 (229), `balancer-30` 294 (331), `mixed` 596 (884), `backend-30` 1,143 (1,162) and `router-30` 303. `balancer-5` ran only beside other labs, where waits meant nothing.
`calm` and `alarms` were not run.

## What is left

- Where a lossy link's peers have no room, nothing helps its clients. In `lossy-link-no-room` three runs of successive builds broke 4, 10 and 27 connections, and plain Maglev 6.
  Polls and greetings take about 5% of so small a link, which Maglev does not pay, and TCP's backoff raises that to the seventh power. That cause is inferred.
- Probes may fill a link of under about 4,500 packets a second, until it has once been congested. In `mixed` the links take 4,000, and a stalling gate's trials drew up to 30 detours before any flood.
  One of its two runs withdrew a healthy balancer; its logs were lost. A stall should not start trials at all.
- Capacity is counted in packets, not bytes. No run limited a link's bytes.
- A fault that most balancers share gets no detour, even if one peer is sound.
- A fault that begins within a second of a lasting rise in load can pass for congestion until the load falls.
- In a large fleet the eight ways that are watched report once a round. No run had more than eight balancers.
