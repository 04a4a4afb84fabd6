# Every check waits in one queue

## The problem

`.ci/run` took 67 minutes on 32 cores, and three submissions of five failed it on a test that had passed for their author.
Lint, the sanitizers, two old releases' builds and four phases of pytest ran one after another. The pytest phases took 27 minutes and used under a quarter of the machine.
Thirteen tests that judge waits had the whole machine in turn, for 458 s at 2.7 busy cores. Others that judge waits ran beside anything.

## What the tests need

These are measured. A lab detaches from its test, so the runner adopts it as a subreaper to learn its CPU time.

| Kind | Jobs | Seconds | CPU seconds |
| --- | --- | --- | --- |
| Marked `alone`, or needing over four cores | 20 | 918 | 1,889 |
| Scenarios and benchmarks | 44 | 1,439 | 1,921 |
| All other tests | 718 | 8,602 | 5,540 |

So the tests are five minutes of the machine's CPU. The rest is waiting, and room for bursts: every gate that starts has its programs verified.

## Options

| Option | Result |
| --- | --- |
| pytest-xdist with more workers | Not built. It knows nothing of what a test needs, and cannot keep cores for one |
| A pytest process for each test | Not built. Importing the tests takes over a second, about 800 times |
| One core for each light test | Not built. A lab starts a dozen processes at once, and one core would stretch every wait in it |
| Lanes of eight cores, with only `alone` tests apart | 16 minutes for the tests and kernels alone, with no recorded costs, and two failures from neighbours, below |
| The same, with half a lane for each scenario and benchmark | Chosen. 24 minutes in all: 4.6 for three builds with an empty cache, and 19.3 for the queue with lint, sanitizers and kernels |

The runner forks pytest after collection, so a job starts at no cost. Wide jobs go first, or a lane would stand half empty waiting to be cleared. Lint, the emulated kernels and each CTest case are tests in the same queue.

The machine is still only 44% busy. With 1.4 times its average CPU for each test instead of 1.8, and 0.8 of a core at least instead of 1.1, the tests alone would take 12 minutes (calculated). We kept the room, since one false failure costs a whole run.

## What failed

- **Average CPU says nothing of bursts.** `claims_starve_a_detour` uses one core. Twice in two runs on a shared lane its whole lab stood still for about 4 s, and its flood fell 10% short. The second time, a neighbour was starting a large fleet. Compilers at idle priority ran there both times, so the neighbour is an inference.
- **Each benchmark pins itself to the last core that it may use,** so those of one lane met on one core. The backend's then counted 2,351 answers for 2,332 phones, nine of them wrong. We infer retransmissions, which its scripted phones do not expect.
- **Two control planes drew the same /24 of loopback,** as far as the log shows. That is one chance in 64,000 for a pair, and about one run in 70. Each now reserves its own.
- **On four cores the lab opened its phones too early.** `control-amnesia` failed one run of three with a share 10.3% off. Its 20 gates took about 4 s to start, which used up the 3 s that the lab leaves for settling.
  The SYN-ACKs show seven gates getting nothing for the first 0.3 s, when half of the 3,000 phones connected, and their shares after that. A gate reads as up 600 ms before it takes SYNs, so the lab now waits for that and two rounds of polls, 1.5 s in all. The checker and the scenarios are unchanged.
- **Cores of its own do not keep a test from the kernel's network lock.** The test that cuts BIRD's links for 0.45 s failed two whole runs in a row, with waits of 13.3 s and over 20 s. It passed 226 cuts outside the queue.
  We suspected the neighbour tables, the backlog queues, the overload scenario before it and a resonance with ARP's 5 s, and none was the cause. Its logs showed that one cut had lasted 6.5 s.
  The next job in the queue was `change-storm`, and a probe that takes the lock waited for seconds while its 300 gates started. Mending a link needs that lock. That scenario now runs first, beside the linters only.
- **One search hid most of the sanitizers' time.** The simulation first caught its trusting gate at seed 1,576 of the 2,000 allowed: 139 s, and about eleven times that under the sanitizers. Any change to the dice could have lost it.
  With faults chosen for it, as two other sabotages have, it shows at seed 15. Those faults without the sabotage break none of 400 seeds.
- **clang-tidy took 45 CPU minutes,** since a clash between two system headers sent a whole folder back to be checked file by file. The compiler now looks for clashes first, and names the source that included the header: 32 minutes.
- **Precompiled headers** of the libraries saved 0 to 17% on six files. Most of the time goes on instantiating and optimising our own templates.
- **pytest collects a file twice** if it is named beside its folder. A second reader found that before it had doubled the lint.

## Expected failures

A marked test used to be excused for any exception, so a lab that did not start looked like the known bug. One case of `syn_limit_counts_twice` had in fact been failing for another reason.
Now only the test's last assertion, or one that its mark names, may fail. A lucky pass is still no failure, since several of these bugs depend on timing.

## A packet lost in a restart

The test that restarts a balancer under a trickle of packets lost one in one whole run, and none in 70 more restarts beside the queue. We did not catch it again.
Reading found one way for it to happen. On a virtual link, XDP left to the process any packet whose checksum equals its pseudo-header's sum, as an unfinished one does. One true checksum in 65,536 does too,
and the test's four cases send about 1,000 packets while no process runs, so about one run in 70 should fail. XDP now adds up such a packet, and forwards it if the checksum is true. [debian-kernels.md](debian-kernels.md#room-in-the-verifier) says why the first try did not load.
The other suspect remains: a restart that takes over 5 s outlasts the old program's lease.

## The verifier's share

Most of a gate's start is the kernel verifying its programs, and the tests start thousands of gates. A log of every verified instruction, counted by source line, showed two causes.

| Change | Gain |
| --- | --- |
| The search for an unspent cookie no longer branches | The inbound program went from 494,000 verified instructions to 267,000 |
| The search for an unusual timestamp starts from values read afresh | All programs went from 1.01 s to 0.84 s, in one run each on a busy machine |

Before the second change, `gate-restarts` failed a whole run: its 28 gates took over 13 s to restart on four cores, and five phones could not connect within 10 s. It now has eight cores, with the same faults and limits.
Once a gate's last process has been gone for a few seconds it takes no SYNs until its new programs are loaded, and that is not mended.

## Looking for the failures that come once

Three whole runs in a row failed, nearly always on different tests. We guessed at dozens of tests that each fail rarely from overload, and meant to run fewer at once. That was wrong.
A fourth run failed on two tests that had failed in the third. Then the 1,100 small tests ran at twice the queue's density, and only one of those two failed.

| Test | Cause |
| --- | --- |
| The independent check | [Several bugs](lone-lost-packets.md), and [the network lock](network-lock.md) |
| `shrunk_buffer_shuts_window` | A bug in the splice, which hung one client in five of those without timestamps |
| `gate_answers_stale_lookups` | [The test counted lookups](loosened-checks.md), where the gate bounds datagrams |

After the fixes, all the small tests passed at twice the density, in 12 minutes on 16 cores. We left the density as it was, since one pass is little evidence.
