# What stopped a balancer in a lost zone

## The problem

[At 100 million connections](hundred-million.md), a balancer started 303 lookups a second and dropped 9,156, while its thread was mostly in `ClaimShard::settle`.

We first guessed that live gates' outlines kept packets from their heirs. **That was wrong:** only a balancer that is starting has outlines.

## The cause

Each turn of the control thread's loop took 128 referrals and 128 datagrams of changes, and then ticked if a tick was due. A tick takes in up to 70,000 claims, which lasts longer than the 10 ms between ticks.
So while the redials' claims were behind, every turn had a tick, and the thread served 128 packets for each. 303 lookups a second is what ticks of 0.4 s would give. That run's ticks were not timed, so this is from the code and from the runs below.

Claims made way for lookups that found an owner, but an orphan's finds none. And each orphan cost a lookup, a question and a datagram to each heir, in rooms and queues that live phones need.

## What each change gains

    hover-lab bench-scale --roles zone --balancers 96 --connections 100000000

This puts one real balancer with one thread among 1,800 puppets. 600 crash, and are removed 5 s later. All 520,833 of their phones that use this balancer speak, half of them without stamps, and 173,611 live phones need a lookup.
Each repeats its packet as TCP does. A column is one run, on four cores that the puppets shared, of a machine whose load was between 18 and 105.

| | Before | Orphans kept apart | and the thread shared |
| --- | --- | --- | --- |
| A live phone's wait: median, p99.9 | 22 s, to the end | 0.96 s, 19 s | 21 ms, 77 ms |
| Live phones still waiting after 40 s | 91,654 | 0 | 0 |
| Until an heir is shown an orphan: median, p99.9 | 23 s, to the end | 1.4 s, to the end | 0.15 s, 6.4 s |
| Orphans that no heir was shown | 268,684 | 6,400 | 337 |
| The slowest change | 1.0 s | 0.14 s | 0.15 s |
| Claims taken in a second | 1.25 M | 1.21 M | 1.27 M |
| Cores | 1.37 | 1.24 | 1.02 |

**Orphans kept apart** is four changes, which were not measured one by one.

- A packet that only a removed backend's evidence or a silent host's claim speaks for starts in the orphans' room, which has its own timers. If an heir has been shown it, or its host is silent, it gets a lookup only while fewer than 1,024 orphans wait.
- A stamp that needs a lookup has its own line in front of the thread. An orphan with no stamp still shares the live phones' line, since the packet path cannot tell whose claim it matches.
- Claims make way for packets that are shown to heirs, as they do for rescues.
- 64 heirs have a turn in each tick, so under load the packets for one heir share a datagram.

**The thread shared** is `TickClock`. While work is waiting, it gets twice the time that the last tick took, up to 0.1 s.

We take the last 337 to be packets that pass by chance for the end of a handshake. Such a packet is now shown to the heirs once every gate that was asked has denied it. That was not measured.

None of this changes what an heir needs in order to reset a phone, so [the odds](wills.md) of each test stand.

## What was left

`ClaimShard::settle` and the heirs' pace are unchanged. The heirs here are puppets, so only [a whole fleet](hundred-million.md) tests theirs.
