# Balancing by load

This is a draft, [balancing.patch](experiments/balancing.patch), and is not in the product. It was written on top of `measured-paths.patch` and `new-options.patch`.

## The problem

In a model tester's rolling deploy the fullest backend held 2.04 to 2.10 times the mean, and 1.18 behind HAProxy's `leastconn`. The target was 1.12.
That deploy has 40 Mosquitto backends and 40,000 connections that last an hour on average. Each minute two backends begin a 10-minute drain, and a minute is scaled to 6 s.

## The design

| Part | How | Why |
| --- | --- | --- |
| Weights | The lowest controller with a quorum pours 18 s of expected arrivals over the backends, emptiest first, and signs the result every 9 s | The horizon exceeds the period plus the age of the counts, which should prevent overshoot |
| Tables | The weights multiply Maglev's, at an unchanged size. A balancer takes new ones at most every 8 s, and drops them after 30 s | Weights then move a slot at most once while copies of a SYN are in flight |
| Bounds | A gate that is 2% over the level bounces SYNs, except in their last round or a flood | A drain's phones come back faster than weights may change |
| Load | A ready check's body, such as `load=0.73`, slowly scales the backend's weight, from half to twice | Load lags behind connections, and a server may lie |
| Slow start | A ceiling on the weight, which rises from a sixteenth | |
| Cap | The gate's programs count each socket before they make it | It then holds on every core, and without the process |

## What was seen

Each row is one run, on a busy machine.

| | Fullest over the mean, at its peak | At the end | Resets a phone |
| --- | --- | --- | --- |
| Plain weights | 2.02 | 2.00 | 1.08 |
| `--balance connections` | **1.31** | 1.16 | 0.94 |
| The same, one batch after another, with nobody hanging up and a minute of 0.8 s | **1.15** | 1.14 | 1.10 |

| Minute of the second run | 3 | 9 | 12 | 15 | 18 | 21 | 25 | 31 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fullest over the mean | 1.09 | 1.09 | 1.20 | 1.29 | 1.31 | 1.25 | 1.18 | 1.16 |

The first row was meant to be the second. The API accepted the setting and the edit left it out of the records, while we suspected the choice of a controller.

## Why it misses the target

Both of these are estimates, and neither was tested.

- The bound is the level that the water would reach in 18 s, which is three scaled minutes. It allows neither for connections that end nor for the six empty backends that return meanwhile, so it is too high to bind. A bound that follows the present mean is the next thing to try.
- When the first two backends close, 18 others are draining with about 0.95 of the mean each. The remaining 20 then hold about 1.14 each. So 1.12 may be out of reach with 40 backends, unless the deploy's order is known beforehand.

## Not yet measured

Weights and bounds each alone; HAProxy in the same run; a scale-out; slow start; reported load; stale counts, overload, a liar, a herd or a flood; and the cost of tables and claims on 10,000 backends.
