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
We chose 8 since 4 missed the target in turn, with 1.12 and 1.10. We have not measured what the scatter costs real balancers in memory and lookups.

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

## What scattered claims cost

These are single runs of the model with 10,000 backends, after a deploy, on a busy machine. The model then fed the real claim index, by an addition that was not kept.

| Balance | Gates a bucket | Index | A search | A change |
| --- | --- | --- | --- | --- |
| By weight | 11 | 77 MB | 0.65 µs | 165 ns |
| By connections | 70 | 157 MB | 2.0 µs | 308 ns |
| The same, with 20 slots a backend instead of 50 | 58 | 147 MB | 2.0 µs | 390 ns |

A search still names only 1.02 gates. A smaller table gained too little, so it stays as it was.

On the real programs and the same busy machine, one more deploy peaked at 1.18, and `load/deploy.toml` at 1.21 with nothing broken. In `spread-deploy.toml` the busiest second had 2.7 times the mean reconnects,
and three phones waited over 10 s, while the lab's router dropped 18,041 packets and stood still for 7 s.
