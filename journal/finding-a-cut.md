# How soon a cut is found

## The problem

One round of the independent check failed 2 of 7 trials, each with one connection in about 30,000 that waited 10.4 or 10.8 s against a
limit of 10. Neither was reset. Both phones had no timestamps and had repeated their SYN, so Linux gave them a 3 s retransmission
timer, and three lost tries are then over 10 s. Working back from the times, one of the three fell each time just after a balancer
was cut off from the backend, once as late as 0.8 s after. Retransmissions were not recorded, so that is an inference.

## Options

| Option | Outcome |
| --- | --- |
| Raise the limit, or excuse such phones | refused: the wait is real |
| Make the phone retransmit early, by a forged ICMP error or SACK | not built: it lies to the phone's TCP |
| Send every packet by two ways | not built: twice the traffic for a rare fault |
| Find the cut sooner | chosen |

A cut lost packets for a poll interval and three retries, up to 700 ms. Now the first retry also goes by a peer, and fleets of
under 40 nodes poll more often: up to 500 ms in a large fleet, and 200 ms in one of ten (calculated). A needless detour costs a hop
until the next direct answer.

## What it does not do

It makes the coincidence rarer, not impossible. The router's own 300 ms remains, and so does the time for which all balancers are
down.

Both failing seeds passed afterwards, once each. A third, which kills all balancers twice within 6 s, then had eight waits of up to
12.2 s, which led to [a quicker start](blackouts.md).

## Large fleets

With 96 balancers and 1,800 backends a round of polls takes 1.8 s, and only the balancer that is cut off can see its cut.

| Option | Outcome |
| --- | --- |
| Poll every gate each 0.35 s | not built: five times the work for every gate's process, even when idle |
| Have the gate's programs send a receipt after every few packets | not built: it needs a new message in BPF, and saves only the balancer's send |
| Knock after every 35 packets, at most each 0.35 s (`CutWatch`) | chosen: the programs already return knocks, and the balancer already counts what it sends |

A knock that is 50 ms late counts as a missed poll, so the next poll goes by a peer too. The worst case is 0.45 s at 100 packets a second (calculated).
`balancer_cuts_test.cpp` makes 20 cuts on a simulated clock, with 1,800 gates and that round. The longest took 0.32 s with three balancers, and 0.31 s in one run with all 96. It has not been run on real machines at that size.
Knocks are limited to 6,000 a second, which is enough for 2,100 busy gates.

## An island that keeps coming back

`lab/scenarios/waits/repeated-island.toml` cuts two balancers of six and eight backends of 24 off from the rest, three times for 7 s. At `--scale 0.05` it had 825 waits over 10 s, and the lab dropped nothing.

- No balancer withdraws, since no node that the island hears can tell it of better ones. So four connections in nine have no way for those 7 s. If the island's balancers left, three in nine would still have none.
- The fleet recovers at once. The logs show the gates healthy again within about 0.3 s of the end of each cut.
- The rest is TCP. A client whose timeout is 0.35 s tries at 0.35, 1.05, 2.45, 5.25 and 10.85 s, so a cut of 7 s costs up to 14 s. A try that falls into the next cut gave the longest wait, 35 s.

With cuts of 4 s and nothing else changed, no wait was over 8.6 s. So the long waits are not ended, and no choice of route can end them: in this scenario no balancer that gets those clients' packets has a way to their backend.
