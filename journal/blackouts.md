# Where the time goes when every balancer dies

## The problem

In one trial of the independent check, all balancers are killed twice within a few seconds, for 0.3 s each time. Eight phones waited 10.4 to
12.2 s, where the limit is 10. We had put that down to TCP's backoff, and left it.

## How we knew

We ran the trial again, and set each long wait beside the faults and the gaps in each balancer's forwarding.

- The longest waits were all of phones without timestamps, and most of those had connected on a repeated SYN. Such a phone has no
  measure of its round trip, so Linux starts its retransmission timer at 3 s. Two lost packets then cost 9 s.
- Their first SYN had been lost in the first blackout, which lasted up to 1.2 s and not 0.3.
- The rest of that time was ours. A starting balancer listens for a second unless a controller with a quorum vouches for the set,
  and waits 0.7 s for each dead gate. In this trial controllers and gates are failing too.

The number of phones at risk grows with the length of the first blackout, and their chance of a loss with that of the next. We had
suspected lookups that were dropped or held, and found no sign of that.

## Options

| Option | Why not, or why |
| --- | --- |
| Always wait less | While others carry the traffic, waiting costs nothing and rides out a lost datagram |
| Join at once when no peer is serving | It would forward by an old set with no claims, though both are a round trip away |
| Wait 100 ms for silent nodes if half of the peers are out | Chosen. It still fetches any newer set that it hears of, and all the claims of each gate that answers |

A serving balancer now answers a starting one's greeting at once, so that 100 ms is enough to count them.

| `--seed 978859079 --engine xdp --stamps switch --rtt-ms 100` | Gap in a balancer's forwarding after a blackout | Waits over 1 s | Longest wait |
| --- | --- | --- | --- |
| Before: the run above, which passed | 0.3-1.2 s | 723 | 9.4 s |
| After | 0.3-0.5 s | 168 | 4.2 s |
| After, three more runs | | | 2.3-3.3 s |

Five new seeds passed too, one of them with a wait of 9.4 s at a round trip of 200 ms. So the risk is smaller and not gone: a router
needs 300 ms to notice a death, and a phone whose tries meet three such faults still waits too long.

## Not a race in the harness

The same trial sometimes found that a cut-off balancer forwarded nothing. It had restarted with an empty disk just before the cut, and
we had called that unfair. But it could reach every gate, and they all held the set. It only did not know their addresses, and gates
called on balancers only when nobody polled them.

Now gates always call, about 100 times a second among them all, and one call is enough because a gate answers `Hello`.
