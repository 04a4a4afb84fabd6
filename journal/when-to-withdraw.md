# When a balancer withdraws, and how detours hold

0.4.0 withdrew for any fault of its host, and for a cut only if it heard nobody at all. Both rules looked at one balancer alone, so one setting could take all of them out,
and a useless one could stay. Now a balancer compares itself with the others, and leaves its phones only to one that does better.

## Faults of the host

| Fault | It withdraws |
| --- | --- |
| In some families or ports | if the sound peers outnumber the other faulty ones |
| In all of them | if any peer is sound and gets traffic |
| No link, or no device | always |

Peers tell of their faults in `Hints`. An earlier release sends none, and is sound if it is ready. For 6 s after the service's address or ports change nobody yields, since a peer that has yet
to try them looks sound. For the same reason a new process reports a fault for its first 2.5 s.

Withdrawing one family alone would be better, but needs a second BFD session in every operator's BIRD, and static routes would still share one. So while most balancers cannot carry a
family, that family's phones hang on those, and the other family is untouched.

## Cuts

"It reaches no gate" is no reason to leave: when every gate's process is down, their programs still carry connections. So it compares, and counts only balancers that get traffic.

| It has lost | It withdraws |
| --- | --- |
| Over half of the gates | if another balancer has not |
| Fewer | if some reach every gate that it does, and more, and their share of the fleet and its share of lost gates add up to a half |

Either must last for a round and 3 s, since the others may be slower to notice a crash. The best balancer can never meet these rules. The first version left for a single gate to any ready peer, and that emptied ECMP when the peers were out of the routers' reach.

The second rule has four guards:

- It compares sets and not counts, so a balancer that alone reaches some gate stays.
- A gate counts as reached only on a recent answer. A balancer that loses its answers never finds a gate silent, and would otherwise look the best.
- The wait starts again whenever a lost gate answers, so lossy gates take nobody out.
- For one gate in a thousand, half must do better, because they then carry everything. One gate's phones are not worth overloading the rest. For a third of the gates, a sixth will do.

A balancer that has left for its losses, or for some families or ports, still relays. Otherwise a peer that reached a gate through it would lose that gate, and the two would take turns.

It learns of the others from their `Reach` and `Fitness`, and from the controllers' `BetterBalancers` and `Roll`, which also introduces balancers that no file lists.

A balancer that hears nothing on its control port for 1.2 s leaves too, unless the peers that it [hears on its data port](bugs/blocked_control_port_empties_ecmp.md) are no better off.

What is left:

- A balancer that hears only gates cannot tell a cut from the crash of everything else, and stays.
- If each balancer lacks a gate and none can detour, no choice of balancers serves everyone.
- A BGP session passes for traffic, even if a filter keeps the route out. So does BFD in a fleet without BGP.
- A peer with a fault of its host counts for the first rule. Leaving it out would keep a useless balancer in whenever the whole fleet shares a small fault, such as one closed port.
- A peer that sends no `Fitness`, as an earlier release does, is taken to get traffic if it is ready. It never counts for the second rule.
- A `Roll` has no age.

## Detours

- A relayed poll goes to the peer's data port, as packets do. A 0.4.0 peer still gets it on the control port.
- A silent gate keeps its detour.
- A relay paid for its peers' polls from its spare budget, which carries one peer. A second budget of 10,000 a second was tried, and broke the rule that trouble at most doubles the polls: with answers up to 0.9 s
  late, 2,677 polls where 2,000 are allowed. So a relay opens that budget only while it misses under 5% of its own polls.

## With 0.4.0

Polls and claim pages are unchanged for an asker that sets no flag in its cursor, and a 0.4.0 gate ignores the flags in a first cursor. `Hints`, `AskRoll`, `Roll`, `Locate`, `Located`, `Fitness`, `Losses`, `BetterBalancers`, `Deaf` and `HasBfd` are new types, which
0.4.0 counts as `bad_message` and otherwise ignores.
