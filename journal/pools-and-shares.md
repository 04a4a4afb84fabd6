# Shares in every pool

Model testers found that the shares held only in the default pool. Named pools had been given smaller copies of its structures, and nothing checked that those were large enough.

## The standby list

A SYN that meets seven dead slots ends in the standby list, so that list decides the shares when a heavy backend dies. A named pool had two slots for each member, and [a light backend got a fifth less than its share](bugs/named_pool_falls_back_unevenly.md).

| Option | Verdict |
| --- | --- |
| As many slots as the pool's total weight | Not exact once a backend is out, and 16,384 pools would not fit |
| Search the cumulative weights | Exact, but a loop within a loop for the BPF verifier |
| **Walker's alias method: each slot names two backends and how they divide it** | Exact, with one slot for each member and one read |

The default pool keeps its 16,384 whole slots, so that balancers of every release agree there.

## The tables' sizes

Named pools share two million slots. 0.6.0 halved every pool's allowance until they fitted, [even to no slot for a backend](bugs/many_pools_leave_a_backend_no_slot.md).
A table now never shrinks below 20 slots for its lightest member, which is the 5% that the manual states. Wherever 0.6.0's sizes met that, they are unchanged, so an upgrade moves no slot.

The controllers add up the same least sizes, and refuse a change that needs more than there is. A change that needs no more than the set before it passes, so a set from 0.6.0 that is too large can be mended step by step.
Balancers serve such a set as 0.6.0 did. Larger tables would only have moved the limit: 1,000 pools of 16 members with weights of 20 and 1 need 16 million slots.

## A full pool

[A full canary](bugs/full_canary_hangs_its_clients.md) bounced its SYNs among its own members until they were dropped.

| Option | Verdict |
| --- | --- |
| Rank a full pool below the others | Fullness flips many times a second, so two copies of a SYN would meet different gates |
| Draw the pool again in later rounds | Balancing by connections passes SYNs on all the time, and would bend the split |
| **Draw again only for a SYN that a full pool has bounced** | Every copy still meets the same first gate, which [is its witness](syn-copies.md) |
