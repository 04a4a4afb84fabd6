# Storms of new clients: what is left

This covers placing SYNs, handshakes and the stamp. What is done is in [offers-in-xdp](offers-in-xdp.md), [new-tables](../handshake/new-tables.md), [small-steps](../handshake/small-steps.md) and [shared-cookie](../handshake/shared-cookie.md).

## In order of harm

1. **A server lost a connection to a RST from its client's address,** once in a large run with stale tables, pauses and a one-way cut. It is not traced, and the run's records were not kept.
   By reading, neither Linux nor the lab's TCP answers a second SYN-ACK with a RST, so that guess looks wrong. The lab blames any RST of the last 10 s, which may be the last call's on that 5-tuple. Another suspect is `end_remnant`, if a core stalls for longer than its turn of 180 ms.
   The lab's example now gives the RST's number and every SYN and answer. Run `lab/scenarios/waits/stale-and-cut.toml` on a busy machine until it shows.
2. **Second answers across a partition,** or with a round trip of over 3 s. Try [the borrowed cookie](../handshake/shared-cookie.md#the-next-idea).
3. **A SYN on a claimed 5-tuple still visits the control thread,** 2,000 a second, and beyond that gets no offer. XDP can now find the claimant: give it to `Trail::would_take`, and delete that referral. A balancer that has just started needs a bucket's claimants too, which XDP cannot list.
4. **Stalls on reused ports, and calls that fail just after a forced removal,** have not been traced.
5. **A gate's thread still spends 10 µs on a connection,** as 0.6.1 did on the same cores. In a profile of only 67 samples, about a fifth each went to the ordered index of `ConnectionTable`, to reading sockets, and to `SynAckRetries`.
   The first wants a hash table, and the second a thread. The third puts every SYN and every opening through a heap, though their delays are fixed and two queues would do.
6. **Bounces at full size have not been counted again.** The 425,000 a second were 6,600 at each of 64 balancers, about the sum of the two budgets for offers. So we infer that they were offers, after the table shrank.
   A table that keeps its size, a stopgap that moves little and claims that seldom match by chance all cut them. Lifting the budget adds to them. No counter tells offers from other bounces yet.

## Checks that were run

| Check | Result |
| --- | --- |
| 50,000 SYNs a second at one balancer of three, just after two backends of six were killed and removed | All of about 400,000 were answered, in each of two runs. 0.6.1 dropped 4%. They were SYNs with no ACK, since three cores cannot open so many connections |
| The three scenarios in `lab/scenarios/storms` | `first_try` was 1 in each |
| `answers_check.py`, seed 5701, with XDP | No second answer in 19 rounds. We cut it off in the twentieth |
| `wire_check.py`, seeds 5711 and 5712 | Held |
| The same with `--faults storms`, 5713 and 5714 | In each, one client that a backend had just accepted was not reset after its reboot. That kind is known |
| The same with `--firewall yes`, 5715 | Two clients without timestamps, which no server had accepted, were not reset after a reboot. We did not trace them |

In those five runs no client hung or stalled after a second answer. Seven more seeds are due.

## Traps

- `hover_balance` has 256 bytes of stack, and no more to spare on Linux 6.1 and 6.12. Keep `Case` small, and pass a global function numbers.
- A test that reads one verdict for a moved SYN sees the offer. Bounce it to find where the SYN ends up.
- `GateTables::unsure_until_ms` is set only by 0.6.1 and by tests, which use it to stand for a flood. It can go with the upgrade's code.
- `far_handshake_stamp` can go then too. Counting every timeout must stay while any socket from before the finish lives.
- The lab's light clients hear nothing from a fleet whose upgrade is not finished, if they have timestamps, since they apply pf's rule.
