# The scenarios that no test runs

The tests run small copies of the scenarios in `lab/scenarios`, but none of those in its subfolders. So we ran them once each, at full size, on four cores of a busy machine unless the table says otherwise.
Six of the calm and alarm scenarios shared those cores, up to four at a time. All of these ran on the way to 0.6.1, and none on its last commit.

| Scenarios | Build | Result | p99.9 wait, ms |
| --- | --- | --- | --- |
| 16 of the 17 in `grey` | 6f187247 | Passed | 31 to 1,622 |
| `grey/flapping` | 6f187247 | No verdict: the lab reached 6,936 of 8,000 packets a second beside a simulation. Nothing broke | 1,392 |
| `load/caps`, `deploy` and `flood` | 6f187247 | Passed | 5, 88 and 893 |
| `closing/rebalance` and `spread-deploy` | 6f187247 | Passed | 17 and 30 |
| `services/one-flooded` | 6f187247 | Passed | 307 |
| `calm/idle`, `phone-loss` and `storm` | 2cc11cd8 | Passed | 85, 639 and 116 |
| `alarms/idle`, `radio` and `storm` | 2cc11cd8 | Passed | 54, 1,080 and 97 |
| `calm/floods` and `alarms/floods`, on two cores each | 43118637 | Passed | 19 and 16 |
| `grey/flapping` and `router-30` again, on six cores | 43118637 | Passed | 34 and 335 |
| `shares/reuse`, `lost-rack` and `no-controllers`, on six cores | 43118637 | Passed, with shares 3.8%, 1.4% and 1.8% off | 3,263, 46 and 11 |

In `grey/backend-30` one message waited 19.7 s. The lab excuses that, since every way to its backend lost 30%.

Not run in this survey: `closing/dense-deadline`, and those in `waits` and `zone`. They need the whole machine.
