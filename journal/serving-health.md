# Healthy means that phones are served

[Later rules](blaming-a-server.md) replace what this says of hang-ups, unfinished SYNs and the end of a trial.

## The problem

In 0.5.0, Mosquitto at its file limit stayed `up` and hung up on 298 and 381 of 900 clients. Paused 94% of the time, it kept its share. A host with a full conntrack table read as healthy for the 100 s watched.

## The design

- **The probe changes its port.** It had kept one 5-tuple, and so one conntrack entry. It now takes 64 ports in turn, and meets a full table as a phone does.
- **A count, not a ratio.** A gate counts the connections that were not dropped, hung up on or left in the queue. A balancer adds half of what a backend was due, by its slots, and subtracts what it served.
  At 12 it tells the gate. For Poisson arrivals at a sound backend the calculated chance is about e^-19 a try. Each door is judged alone, and all of a backend's together.
- **The gate decides.** It shuts a door only if four or more of the phones that it took there failed, and most did. So a backend that is sent few is not blamed, and nor is one at its cap or bound.
- **Trials.** The door opens again after 5, 15, 45 and then 60 s. Four connections that fail with none served end a trial, with no word from a balancer. SYNs that go unfinished do not, since fakes could keep a mended backend out.
- **No cascade.** Nobody is named unless half of the pool keeps up.

## Measured

One of three Mosquitto backends had the fault, and 30 clients called each second. Each row is one run, and the figures for 0.5.0 come from earlier trials at other rates.

| Fault | Failed in 0.5.0 | Failed now |
| --- | --- | --- |
| At its file limit | 298 and 381 of 900 | 68 of 900: 51 in the 5.5 s before it was found, and 17 in two trials |
| A real conntrack table filled to 262,144 | 12 to 25 of each 60 | 19 of 600. A probe that finds a freed entry reopens its door for about a second |

The four scenarios of `lab/scenarios/alarms` ran side by side for ten minutes, twice, on three cores: idleness, 3% loss at the phones, floods of 6.8 million flows, and 386,000 calls.
No gate logged an ailment or relayed a reply. The lab's verdict does not check that, so read the gates' logs.

- In the first round the starved lab held packets for 48 to 79 s and fell short of those loads, and 972 connections in the floods and 6 in the storm waited over 10 s. In the second none did.
- In both rounds of floods the balancers' polls went unanswered at times, and they called sound gates unhealthy: 164 times in the second. The lab then held packets for up to 2.4 s. It has not been repeated on free cores.

## Wrong guesses

- To allow for gates being polled at different times, what was due was first held against the best of three periods. A server that was paused 94% of the time served 15% of its share in bursts, so each burst counted three times, and it was never found.
  Each phone now counts once, with one period's grace either way.
- A queue that stood for 100 ms first counted against a server at once. One of two runs on a machine with five times more work than cores then failed with shares 12.7% off, which fits one backend out for 5 s in the opening storm. Its logs were not kept.
  A queue must now have stood for 2 s of the last five.
- The first version judged a backend as a whole. A fault in one family of two leaves exactly half served, which is the threshold.

## Rejected, by reasoning alone

| Option | Why not |
| --- | --- |
| Finished handshakes over answered SYNs | A flood lowers it |
| Judge by `nf_conntrack_count` | A table that is full of entries which can be evicted refuses nobody. `hover doctor` reports it |
| Leave on hang-ups alone | A scanner makes every server hang up |

## What is left

- It takes 24 phones and then 1.5 s to find a backend that serves none, which is 6 to 24 s at Kestrel's quiet rates. A trial of `unanswered` costs 8 phones or about 2 s.
- A server that sends an error before it hangs up looks like one that serves short requests. It needs `--ready-check`.
- A backend that fails under half of its phones keeps its share.
- Someone who finishes real handshakes on half of the backends, at over twice the phones' rate, and floods the rest with SYNs, can have the rest left out.
