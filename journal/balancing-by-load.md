# Balancing by load

## The problem

In a model tester's rolling deploy the fullest backend held 2.04 to 2.10 times the mean, and 1.18 behind HAProxy's `leastconn`. The target was 1.12.
That deploy has 40 Mosquitto backends and 40,000 connections that last an hour on average. Each minute two backends begin a 10-minute drain, and a minute is scaled to 6 s.
In a second deploy, *in turn*, nobody hangs up and each batch waits for the last.

## The design

| Part | How | Why |
| --- | --- | --- |
| Weights | The lowest controller with a quorum pours 18 s of expected arrivals over the backends, emptiest first, and signs the result every 9 s | The horizon exceeds the period plus the age of the counts, so nothing overshoots |
| Tables | The weights multiply Maglev's, by 8 at most. A balancer takes new ones at most every 8 s, and drops them after 30 s | Weights then move a slot at most once while copies of a SYN are in flight |
| Bounds | A gate that is 1% over the mean passes SYNs on, for one more round with each further 0.5%, up to 15 | A drain's clients come back faster than weights may change. Counts are old, so in a burst all gates are over, and degrees still rank them |
| Credit | A gate may pass a SYN on only if its label allows it, and a balancer allows 40,000 a second | A flood must not multiply itself |
| Leaks | A backend under half the mean is favoured only while it fills | One that drops its clients stays empty, and would draw them all |
| Load | A ready check's body, such as `load=0.73`, slowly scales the backend's weight, from half to twice | Load lags behind connections, and a server may lie |
| Slow start | A ceiling on the weight, which rises from a sixteenth. Such a backend is left out of the mean | Otherwise the bounds would pass it every SYN |
| Cap | The gate's programs count each socket before they make it, and each answered SYN books a place for 2 s | It then holds on every core, and without the process |

## Weights, bounds or both

[A model](experiments/balancing.cpp) runs the real leveller, tables, placement and bounds without packets. Each cell is the peak, and then the resets for each client.

| | Scaled time | Real time | In turn | Gates that a SYN visits |
| --- | --- | --- | --- | --- |
| Neither | 2.10, 1.08 | 2.05, 1.08 | 2.76, 1.70 | 1 |
| Weights alone | 1.28, 0.94 | 1.35, 0.89 | 1.21, 1.16 | 1 |
| Bounds alone | 1.19, 0.90 | 1.17, 0.90 | 1.15, 1.13 | 4.8 to 6.4 |
| Both | **1.17**, 0.90 | **1.17**, 0.89 | **1.11**, 1.10 | 2.5 to 3.7 |

We expected weights to be enough in real time. They are not, since a deadline moves a batch's clients within seconds at any pace.
Bounds do most of the levelling. Weights halve its cost, and are all that is left in a flood.

## The real programs

Each row is one run, on a busy machine.

| | Peak | Resets | In turn: peak | Resets |
| --- | --- | --- | --- | --- |
| Plain weights | 2.02 | 1.08 | 2.71 | 1.71 |
| First try: one bound at the level expected in 18 s, and four rounds | 1.31 | 0.94 | 1.15 | 1.10 |
| Bounds by degrees, and weights up to 32 | 1.18 | 0.90 | 1.09 | 1.05 |
| Weights up to 8, and rounds in neighbouring slots | 1.30 | 0.89 | 1.09 | 1.06 |
| **And handshakes under way count against the bound** | 1.20 | 0.91 | | |
| The same, with a minute of 3 s | 1.19 | 0.90 | | |
| HAProxy's `leastconn`, in runs of its own with 8,000 connections | 1.17 | 0.90 | 1.05 | 1.05 |

The 1.30 came from three bursts, in each of which an empty backend shot past the mean. In two that we traced it gained 370 connections in a quarter of a second, and the bound counted only open sockets.
With the fix and a minute of 3 s, no backend passed 1.11 once the first batch's peak had faded.

After a scale-out by a quarter, the new backends held 90% of their share in 13 minutes. The arrivals allow 11.9, and plain weights took 133.

One call failed in the first try, and one with a minute of 3 s, by a reset after its first message. The script undrains a backend without waiting for its old server to exit, which could explain that. We did not confirm it.

**1.12 is out of reach in the overlapping deploy.** When the first batch closes, 18 backends are active. They held 1.067 each in our run, and the batch's 1,668 clients add 0.093.
That makes 1.16 for any balancer that keeps the active backends level. The target's floor of 1.09 needs the deploy's order beforehand, so as to overfill the backends that are about to drain.

A later run peaked at 1.18, with 0.90 resets. Its trace shows the whole first batch returning within a second, which left the 18 active backends between 1.15 and 1.18, at a mean of 1.166.
`lab/scenarios/load/deploy.toml`, which adds round trips of up to 200 ms, peaked at 1.21 in one run on saturated cores, and broke nothing.

## Swings and herds

The model plays five hard cases on 40 backends whose connections last six minutes. Green is the backend that was disturbed, and red and blue are the fullest and emptiest of the rest.

![Connections over the mean, in five cases](experiments/balancing.svg)

A backend that returns empty never passes 1.02, and the liar stops at 1.97. From 330 s on, all others stay between 0.94 and 1.04. Unit tests hold all five cases.

`lab/scenarios/load/flood.toml` brings half of the real backends back empty in a SYN flood. Nothing broke and every client connected. Before handshakes were counted its peak was 2.32, where draining half forces 2.

## Claims

The model gave 10,000 backends 50 million connections, for 30 quiet minutes and then the deploy in real time.

| | Gates that claim a bucket: at rest | After the deploy | A patch | Slots that move in 9 s | Peak |
| --- | --- | --- | --- | --- | --- |
| Plain weights | 5.0 | 11 | 4.9 | 1.8% | 2.05 |
| Weights up to 32, alone | 6.8 | 57 | 22 | 9.5% | 1.36 |
| With bounds, and a new hash for each round | 6.8 | 88 | 29 | 9.3% | 1.17 |
| Weights up to 4, and rounds in neighbouring slots | 6.8 | 59 | 26 | 6.7% | 1.17 |
| **Weights up to 8, and rounds in neighbouring slots** | 6.8 | 70 | 27 | 8.5% | 1.17 |

So a deploy does scatter the claims, which we had meant to avoid. Much of that comes with the aim: if each of 20 batches takes nearly all arrivals for a while, every bucket gains at least 20 gates.
We chose 8 since 4 missed the target in turn, with 1.12 and 1.10.

`balancing scatter both 10000` puts the model's claims into a balancer's real index. Each row is one run.

| | Memory | A search | A change | Gates that a search names |
| --- | --- | --- | --- | --- |
| Plain weights, at rest | 59 MB | 604 ns | 172 ns | 1.000 |
| Plain weights, after the deploy | 77 MB | 649 ns | 165 ns | 1.012 |
| By connections, at rest | 62 MB | 704 ns | 153 ns | 1.001 |
| By connections, after the deploy | 157 MB | 1,987 ns | 308 ns | 1.022 |
| The same with a quarter of the slots, which leaves 58 gates a bucket. Not kept | 147 MB | 1,967 ns | 390 ns | 1.022 |

So the scatter doubles the memory and triples a search, but a lookup for an open connection still asks one gate.
The model has no claims of whole buckets. Those scatter too, which lets more blind ACKs name a claimant, and that is not measured.
`Deploys.ScatterClaimsLittleMoreByConnectionsThanByWeight` is the marked test: with 100 backends, 5.6 gates hold a range where 3.2 do by weight.

## Caps

`lab/scenarios/load/caps.toml` sends two of six backends twice what their cap allows, with round trips of up to 200 ms. No option let a backend exceed its cap.

| Option | Handshakes that ended in a reset, of about 6,000 |
| --- | --- |
| Count sockets only | 807 |
| Book a place for each answered SYN | 1 |
| And leave booked gates out of the standby list, which takes the last four rounds | 1 |
| And drop the first ACK, in the hope of a close. Not kept | 1 and 20, on overloaded cores |
| And keep 1% of the places for clients without a booking | 0, in three runs |

Fakes can hold every booking, so a SYN that may not be passed on needs none. With four rounds and plain weights, 29 of 100 clients also failed to find the one backend of six that had room. So caps now turn on the signed weights too.

## Copies of a SYN

A crowded gate keeps its slots, so it sees every copy and [is their witness](syn-copies.md), within that rule's limits. A quarter of the simulation's seeds in format 2 balance by connections,
under the same checks as the rest, and their balancers must come to one table.
