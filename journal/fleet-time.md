# The fleet's time, and the order of two histories

## The problem

Clocks decide two things: when a block ends, and which of two requests was the later if their stores never heard of each other.
0.6.0 took the median of whichever clocks it had read so far. That was 1970 before the first turn, the host's own clock before the first answer,
and behind by the length of any pause. Of two clocks it took the earlier. Blocks were lost by each of the first three, and
[the record of recoveries](record-recoveries.md) lost changes in 4 of 10 seeds by the last.

## Options

| Option | Result |
| --- | --- |
| Pass over a clock from before 2026 | Built for 0.6.0. It passed the record only because that used such a clock. An hour was still enough to lose a change. Deleted |
| Of two clocks, take the later | Not built. It orders this loss rightly, and leaves dates in the future that beat the next fresh store |
| Refuse until a backup is restored | Not built. An older backup says nothing of the dates in a newer one, and the record restores them in any order |
| Require a majority of clocks to agree | Not built. With clocks at -7, 0 and +7 years no two agree, yet their median is right and never jumps |
| The median of all the clocks, known within bounds | Built (`control/store/clocks.cpp`) |
| Delay all of a store's own requests at a join | Built for clocks that agree and are wrong, and taken out: see below |
| Date anew only the fields that would lose | Built (`fleet/records/precedence.cpp`) |

## The median within bounds

A reading is an interval as wide as its round trip, and an unread clock can be anything. So the median lies between two of the readings.
If those are within 2 s, the controller uses its own clock, moved into that interval. Otherwise it takes no request but a restore, and `hover status` says why.

A controller remembers a dead peer's clock. So a wrong clock stops changes only if a controller is down and both others have restarted since.
The remedy is to set the clock, which is why there is no flag.

## Dating anew, which failed

The median is no help if most clocks move between two histories. But a store that has had a sure majority since some moment knows that
no other store has taken a request since. So when a copy turned up with later dates, and knew none of those requests, they were all delayed
by one amount, to just after the copy's last date. With right clocks that never happened.

It passed the case of two clocks that are equally behind, and the model of joined histories with right clocks. With clocks that are wrong by years, that model
failed at seed 393. A request was saved in a copy, and delayed afterwards. A store that was recovered from the copy changed the same field, and the delayed
request then beat one that had known of it. The guess had been that only the live store's requests move, but its copies keep the old dates.
That a request beats all it knew of, whatever the clocks say, is the stronger promise, so the change was taken out.

## Dating anew, field by field

That attempt moved every field, so a moved one could beat a request that nothing else threatened. Now a field moves only if the copy would overrule it, and only to just after its rival.
It then takes the rival's place in every later join. It can still beat a request that knew of it, but only one that the rival would have beaten, with a value that is older still.
A list moves like a field, what it names moves past it, and what it leaves out is written as a row. At first lists kept their dates, and a second copy then brought a backend back. The record of recoveries found that, with every clock going back at each loss. Blocks are not dated anew: the store's own bundles come last when overruled prefixes are erased.

The store keeps the foundings of its *tenure*, which ends at any recovery that may have missed a change. Three rules for when the tenure outranks a copy were considered.

| The copy must | Result |
| --- | --- |
| Have dates in the future | Written, and dropped. It misses clocks that have been set since, which is the usual course |
| Come from a listed controller | Written, and dropped. That controller may have run alone meanwhile, and with right clocks its later requests would lose |
| Name the same controllers, and have heard nothing of the tenure | Built. Two majorities of one list cannot serve at once. The second condition spares the lost future of machines that have all gone back to snapshots |

The model of joined histories runs without a tenure. `SlowClocks` and the record of recoveries run with one.

## A fleet of two

Two clocks have no median. Refusing while they differ stopped every change for as long as one was wrong, and 18 of the simulation's 100 seeds failed.
Going by the earlier, even one that said 1970, was a step back from 0.6.0. Now the store's latest date is the third witness, and the clock that is nearer to it counts.
For a new store that date is the start of 2026.

Ruling out any clock that is behind that date was considered. A small step back by NTP would then have handed the time to a clock that was years ahead.

A clock that is behind still counts if it is nearer to the last change than the right one is, and a block that it timed would end early once it is set.
So such a fleet takes no block while the earlier of two differing clocks counts. Timing it by the later clock could make it last for years.

## What is left

If most clocks move between two histories, and neither is the running store's tenure, the earlier request can win. Two such copies are the same whether the clocks moved or the requests came in the other order.
