# One rule for withdrawal

It replaces the rules of [when-to-withdraw](when-to-withdraw.md).

## The problem

0.5.0 had one rule for a host's fault, two for lost gates and one for a shut control port, each with its own count of peers. A fault with no rule drew no response: a shut data port hung 13 of 160 phones, and a
process with 1% of a core read as ready. A balancer that lost 30% of its packets was dropped and restored by BFD 6 to 9 times in 25 s.

## The rule

Each balancer measures the gates to which it has no way, and its own loss (`balancer/withdrawal/self_check.cpp`). A peer does better if it gets traffic and delivers more: it reaches the same gates and more, loses under half as much, or delivers most packets where the other does not.
The first draft lacked the last case, and kept a balancer in for the one gate on its island (`test_withdrawn_balancer_joins_island.py`).
"Better" is a strict order, so the best balancers stay. A balancer leaves if `3 * better >= delivered * balancers` (`must_leave`).
In a quiet fleet, [one better peer is enough](bugs/cut_majority_stays.md) for a balancer that has lost a gate.

| Own loss | Measured by | Counts as |
| --- | --- | --- |
| A lossy link | The median loss of probes to eight gates, and gaps in the gates' numbered answers | That share |
| A shut data port | Six probes in a row that peers announced, and that did not come | 30% |
| A shut control port | Twelve greetings with no message in return | 30% |
| A host that does not forward | Its own probes | 20%, or 100% if every port and family is hit |

The fixed figures are choices, not measurements. They only say how much of a fleet may leave.

## Options

Only the third was built. The others lost by argument, or against cases that the unit tests already held.

- **One number for each balancer.** It would take out the only balancer that reaches some gate (`OneThatAloneReachesAGateStays`). So lost gates stay a set.
- **Judging a starved process by the lookups that it sheds.** That is real loss, but it ends when the balancer leaves, so it would return and leave again. It also comes too late for the phones of the first rehash.
  Every measurement above goes on without traffic. So two thresholds, 15% to leave and 8% to return, are enough for a steady fault. A link that turns lossy for the third time is held to be so for 24 s, and then for 96 s.
- **Judging it by its late ticks** ([the patch](experiments/starved-balancer-leaves.patch)). That needs no traffic. But an overloaded balancer is promised to stay, and the independent check `balancers_stay_in_service` holds it to that.
  Lateness alone does not show that a phone is hurt.
- **Half of the fleet must remain.** Two of three balancers then stay without one backend in eight, and its phones hang. A third is the cost of ending that.
- **Gates probing the service's address** to show which balancers get traffic. Balancers [now do that themselves](router-link.md).

## Counting instead of timing

The first version took missed polls for its link's loss, but a slow gate misses polls too. Now a new fault starts trials to the eight referees, which all balancers share, so their figures compare.
Probes show only the way out, so gates also number their answers, and a gap is a loss on the way in. An answer that is merely late leaves none.

The controllers' count of each balancer's lost gates (`least_lost`) is gone too.

## Gates as referees

A balancer that heard neither peers nor controllers could not learn that others did better. Each now tells eight gates of itself once a second, and asks them the question that it asks the controllers.
All rank the gates alike, so their choices overlap. A 0.5.0 gate ignores this, and a 0.5.0 controller answers for the lost gates alone.

## What is left

- A balancer that hears nobody at all leaves with no comparison. Otherwise its phones hang whenever its way to the fleet fails and its way to the router does not.
