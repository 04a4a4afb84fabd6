# A quick tier, and a shorter whole

## The problem

0.6.1 had one set of tests, which took 29 minutes on 32 cores, and 35 to 40 with lint and the sanitizers. Eight lines of work were about to merge into one branch, and none could wait that long for each step.
[The queue](../one-queue.md) kept the machine 44% busy.

The minutes below are calculated for 32 cores, from the recorded costs and without builds, unless they say otherwise.

## What is quick

| Rule | Verdict |
| --- | --- |
| A list of chosen tests | No. A new test would be in no tier until somebody listed it |
| A mark on each test | No. It means 600 edits, which go stale |
| At most 10 s a test by `costs.txt`, and no cores of its own | Chosen. A test that has not been timed is quick, so a new one runs at every merge |

The average is taken over a job, so the modules that share a fleet are all in: 363 tests, which would take 12 minutes in turn. Marks add the unit tests, the simulation, the older kernels and six scenarios, and take out what needs the last release's build.
That is 942 of 1,705 tests, in 5.0 minutes.

## Where the whole went

| Jobs | Core-seconds reserved | Used |
| --- | --- | --- |
| A lane each | 13,200 | 4,500 |
| Half a lane each | 8,800 | 2,500 |
| Sharing a lane, with the unit tests | 28,300 | 12,300 |
| Sanitizers | 8,900 | 4,800 |
| clang-tidy | 3,300 | 3,500 |

That is 32.6 minutes reserved.

| Change | Gain by itself, in minutes |
| --- | --- |
| A sharing test gets 1.3 times its CPU and 0.3 of a core, where it had 1.8 times and at least 1.1 | 3.1. Most of it is from tests that mostly sleep: a six-minute sleeper held 1.1 cores |
| The simulation and the fuzzers reserve nothing, and run at idle priority in the shared lanes | 2.1 beside one core each, and about 3.5 beside the 1.8 that they had |
| The sanitized build and clang-tidy take every free lane, also while a test holds the network lock | Up to 1.3. Two lanes stood empty for those 160 s, and the build came before any test |
| One earlier release is built, where two were | One build |

With those, a replay of the scheduler gives 27.8 minutes if the sanitized objects are in the compiler's cache, and 30.2 if not. That includes the first new tests, and the gaps between jobs.

The first whole run had no sanitized objects in the cache, and other builds beside it. Its queue of 1,833 tests took 32.0 minutes: lanes until 11.6, half lanes until 16.1, and then the rest.
The sanitized build took 265 s on 24 cores, and clang-tidy 547 s on the one lane that was then free. Sixteen tests failed, and not all of those were traced when this was written.

Other rules for sharing tests, whose CPU alone is 6.2 minutes:

| Cores for a test that uses *c* | Minutes |
| --- | --- |
| 1.8 *c*, at least 1.1, as before | 14.3 |
| The same, but at least 0.3 after its first 10 s | 12.2 |
| 1.5 *c*, at least 0.8 | 11.3 |
| 1.3 *c* + 0.3 | 11.2 |
| *c* + 0.4 | 10.4 |
| 1.4 *c*, at least 0.5 | 9.5 |

The chosen one fills a lane to 55%. The small tests had passed at twice the old density, which is 86%.

Is idle priority harmless? The independent check ran at 0.9 of its load on three cores that idle compilers kept full, and no packet that it sampled spent over 0.1 s in the lab's router.
Still, a test that was promised cores of its own gets no such neighbour. Compilers are no background jobs, since one that is starved while it writes could hold up another test's `fsync`.

## Not done

| Idea | Gain | Why not |
| --- | --- | --- |
| Three scenarios to a lane, where two are | 1.5 | Neighbours' bursts have failed scenarios before, and it needs several whole runs to judge |
| One run of the overload scenario for each engine, judged by both of its tests | 0.8 | The runner groups only the tests of the fixture `wire` |
| Tables of one-bug cases that share a fleet | Unknown. Each gate's start costs 0.84 s of verifying | Most of those tests harm their fleet, so each needs reading |

## A trap that went with it

The scenarios took turns at stamps and engines in the order of their names. So one new file would have moved every later scenario to a variant that had never run in the queue. Each now has its own.
