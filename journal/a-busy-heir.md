# Why live phones waited when a zone was lost in a flood

## The problem

In `zone/lost-in-flood.toml`, [1,352 live connections waited over 10 s](hundred-million.md#five-million-on-one-machine), although the lab dropped nothing.

We suspected the balancer, where orphans without stamps share the live phones' queue. **The losses were mostly at the gates.**

## Who waited

[`busy-heir.toml`](experiments/busy-heir.toml) is the same story with 450,000 connections, 2 balancers and 6 backends. It ran on two cores, with `--balancer-threads 2`.
For these runs the lab was changed to open and check connections faster, and to set `tracked_connections` to 200,000. With 625,000 connections on four cores, nobody waited over 2.5 s.

In the first run on two cores, 23 connections waited over 10 s. None had timestamps, so each needed a lookup. 20 were old connections, and every wait began while the zone's phones were redialling.
A gate's thread then had about 6% of a core, and spent the rest waiting for one. These are the datagrams that one gate lost in each 5 s, from 12 s to 43 s:

| Counter | Before | With the first two changes |
| --- | --- | --- |
| `queue_full`: skipped as stale | 1,629 to 3,119 | 0 to 472 |
| `replayed_message` | 190 to 526 | 0 to 4 |
| Lookups that it answered | 2,593 to 3,914 | 5,598 to 7,875 |

The balancer's own `queue_full` rose by up to 4,410 in 5 s before, and not at all with those changes, although the balancer was the same.

## The causes

- **A turn of the gate's loop read only 64 datagrams.** An heir's tick resets up to 400 phones and copies its own will, and a gate that is short of CPU has a tick due in every turn. [The balancer had the same wall](a-lost-zones-wall.md). A turn now reads up to 1,024 from each port.
- **Good lookups were refused as replays.** A first question goes to the control port, while repeats and orphans go to the data port. They shared a window of 64 counters, so one orphan that overtook a backlog voided nearly all of it. A gate's window for queries now has 16,384. A window for each port would accept a replay to the other port.
- **Answers waited for the tick, and one slow tick had the whole queue skipped.** Answers now leave before the tick. A gate skips after 1 s instead of 0.5 s, since a balancer waits 2 s for a live gate.

The flood adds its own lookups to each queue. They also draw on the balancer's budget for repeats, which a phone needs once its first question is lost.

## What each change gains

Each row is two labs that ran at once, on two cores each. Other work shared those cores, so compare only within a row. A cell has the waits over 10 s, and the added wait at p99.9.

| Before | 1,024 a turn alone | The window alone | Those two | All three |
| --- | --- | --- | --- | --- |
| 23, 2.9 s | | | 0, 0.8 s | |
| | 327, 5.5 s | 23, 3.0 s | | |
| 92, 4.3 s | | | 0, 1.1 s | |
| | | | 25, 2.4 s | 0, 1.0 s |
| | | | 162, 5.6 s | **34**, 6.3 s |

No run had a stray or reset a live connection. Two cores did not make the whole flood: the runs reached 40% to 91% of it.

## The full size

    hover-lab run lab/scenarios/zone/lost-in-flood.toml

Each build ran three times, in turn, on a 32-core AMD EPYC virtual machine that ran nothing else. The counters are sums over the surviving nodes, as the final check began.

| | Before (a668a76b) | All three changes (d927c1ce) |
| --- | --- | --- |
| Live connections that waited over 10 s | 4,065; 985; 7,359 | 0; 0; 0 |
| Added wait, p99.9 | 7.4; 2.7; 9.4 s | 0.36; 0.52; 0.36 s |
| Longest added wait | 62; 39; 64 s | 1.8; 2.2; 1.3 s |
| Offline, median | 23; 18; 23 s | 24; 21; 22 s |
| Offline, p99.9 | 58; 53; 59 s | 50; 40; 49 s |
| Gates' `queue_full` | 641,530; 401,698; 697,619 | 0; 0; 0 |
| Gates' `replayed_message` | 15,555; 8,191; 15,137 | 8; 8; 1 |
| Balancers' `queue_full` | 0; 0; 0 | 0; 0; 0 |
| Time that the cores waited for their host, beside about 5,000 s of work | 104; 76; 118 s | 85; 13; 43 s |

Every run made the whole flood, none had a stray, and the lab dropped nothing. The balancers' queues never overflowed, so they were left as they are.
The host took less from the new build's runs, but its first run lost more than the old build's second, and still passed.

## What is left

During the last pair of small runs a build was running too, and the lab itself held packets for up to 2.3 s. A gate that is starved enough still skips lookups, and its phones still wait.
A tick's work is bounded by counts and not by time, and fakes still share the budget for repeats. Neither was changed.
