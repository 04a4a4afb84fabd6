# Leads on balancers and floods

These come from earlier measurements and from model testers' reading. "Not reached" means that nobody has followed the lead up.

## The four tests of a starved fleet

Each ran once, on 32 cores with a load of about 70, and with no change aimed at it. They judge waits and so can fail by chance, and all keep their marks.

| Test | Result |
| --- | --- |
| `test_flood_withdraws_balancer` | No false withdrawal, but the lab sent only 1.80 of 1.92 million fakes, which fails it |
| `test_flood_delays_change` | Passed |
| `overload`, with XDP | Passed |
| `overload`, in threads | 1,654 connections waited over 10 s, 96.5% connected, and there were 2 false withdrawals |

## From measurements

| Lead | Outcome |
| --- | --- |
| `flood-aftermath` had 3,173 long waits and 233 false withdrawals | It [passes on one machine](../flood-aftermath.md#on-one-machine), and has not run again on many. [The lab](detour_collapses_the_lab.md) may have had a part |
| XDP sheds no SYNs, and threads shed none that are sent twice | Not reached for XDP. A fake that is sent twice cannot be told from a phone's repeat |
| In a large ACK flood, 68% of lookups succeed by the second try | Not reached |
| Starved balancers are withdrawn | Open in threads, as above |
| The independent check passed 14 of 22 trials | Not run again. [Two](partly_cut_balancer_stays.md) [causes](lost_balancer_yields_to_nobody.md) of long waits are fixed |
| Blocking UDP 6081 on every balancer withdraws them all | [Fixed](blocked_control_port_empties_ecmp.md) |
| A starved or restarted balancer sends SYNs to ailing backends after 2 s | Not reached |
| Reused 5-tuples skew shares by 9% | Not reached |
| In threads, at 0.05 of a core and 167,000 fakes a second, phones wait up to 22 s | Open, as above |
| One new connection on a draining gate with 0.003 of a core, and shares off by 33% | Not reached |

## From reading

| Lead | Outcome |
| --- | --- |
| When no backend is well, crashed ones rank with the unready | Fixed: those that answer rank higher. `HealthTest.EvenThenACrashedBackendIsPassedOver` |
| `--mtu` above the devices' own hangs phones | By reading, [the fix for a narrow link](xdp_on_a_narrow_link.md) covers it |
| A gate that restarts 16 times within one sweep wraps its generation | By reading, harmless. It leaves stale claims until the gate's next restart, and a stale claim costs a question |
| `Orphan` goes only to a gate's control port | So it did when read. The data port takes any message |
| A stale entry on a balancer that detours is never corrected | Not reached |
| A peer that is heard but cannot be sent to is picked to gather fragments | Open. Balancers would have to agree on who can send to whom |
| After a SYN flood, an unstamped handshake waits for a crashed claimant | Not reached |
| With 16,350 backends and one weight of 1,000, a table takes 1 s | Within the promised 3 s when measured |
| The fourth of four searches by address gets 503 with 16 ports | Not reached |
| Fake SYNs on a phone's own port keep its handshake in doubt | Not reached |
| 40 unanswered SYNs a second overflow some row of a gate's cache | Not reached |
| Floods with plain IP and BIRD, or above 200,000 packets a second | Not reached |

## From the simulation

A relay with no trouble of its own can send over twice its quiet rate of polls: 201 for 200 in 2 of 400 [partitions](../../tests/simulation/README.md#a-partition). It [may](../when-to-withdraw.md#detours), so those seeds count only a balancer's own polls.
