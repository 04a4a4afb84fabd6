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

## A second survey

These ran later, on four cores that compilers and other labs shared, with a load of 50 to 170 on 32 cores. Every run is listed. Wherever one failed, the lab's own router had held a packet for 9 s or more, so we ran it again with less beside it.

| Scenarios | Build | Result | p99.9 wait, ms |
| --- | --- | --- | --- |
| 13 of the 17 in `grey` | 735cf469 | Passed. One try of `no-replies` was stopped before its verdict | 72 to 3,571 |
| `grey/backend-30`, `large-replies` and `mixed` | 735cf469 | Failed, and passed in a second run | 1,502, 113 and 717 |
| `grey/flapping` | 735cf469 twice, then 2f005064 | Failed twice, with 4,459 and 9 waits of over 10 s, and then passed | 491 |
| `calm/idle`, `phone-loss` and `storm` | 735cf469 | Passed | 467, 639 and 69 |
| `alarms/idle`, `radio` and `storm` | 735cf469 | Passed | 279, 1,032 and 73 |
| `alarms/floods`. There was no time for `calm/floods` | 5409ae2e | Passed | 278 |
| `load/flood` and `shares/lost-rack` | 2f005064 | Passed | 369 and 330 |
| `shares/reuse` | 2f005064 | Failed, with a share 30% off. The lab reached a sixth of its flood, and up to eight gates of nine read as unhealthy | 89,895 |
| The same at `--scale 0.3` | 5409ae2e | Passed, with a share 5.0% off | 3,496 |

| Scale | `zone/lost` | `zone/lost-in-flood` |
| --- | --- | --- |
| 1, on eight cores | Stopped twice while it opened its connections, the second time at 4.6 million after 12 minutes | Not run |
| 0.1, on 735cf469 | Failed, with 4,882 waits of over 10 s. Every client came back, 99.9% of them in 60 s | Failed, with 33,610 such waits, and 5% of calls did not connect |
| 0.04, on 735cf469 | Failed, with 29,670 such waits. The router held a packet for 76 s | Stopped |
| 0.01, on 5409ae2e | Passed. 99.9% were back in 17 s | Passed. 99.9% were back in 17 s |

No run of a zone reset a live connection. But none shows that the full size still passes now that [heirs have their lines cleared](wills.md#clearing-a-line). That needs an idle machine.
