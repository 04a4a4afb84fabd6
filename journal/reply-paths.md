# Lost replies

## The problem

Health was asked by the way that packets come in. With one backend's replies dropped, 0.5.0 had a p99.9 wait of 40 s and every light was green.
Behind kube-proxy's stock rules 217 of 600 clients could not connect: the node sees a SYN-ACK whose SYN came inside a tunnel, and drops it as invalid.

## The design

- **A probe.** When a reply must be repeated, the gate sends a SYN-ACK from the service's address to that same address, echoing its own stamp. A router hands it to a balancer, which returns it.
  A bare ACK would not do: conntrack's loose mode would admit it where kube-proxy's rule drops real SYN-ACKs.
- **Pairs.** If that is not back in 20 ms, pairs follow: one probe directly and one through a balancer, with the same ports. A pair scores +1 if only the relayed one returns, and -3 if only the direct one does.
  Replies are relayed from 24. Loss that hits both alike gets there with a calculated chance of 1.84^-24, or one try in two million. A false alarm costs some work for 3 s, and no connection.
- **Relays.** A gate draws up to eight. Without its process, its programs pass over a relay that brings no packets, and a socket that keeps timing out tries every way.
- **What counts as a repeat.** The first version read the socket's `retrans_stamp`. A tail loss probe does not set that, so the first sign would have come at two timeouts, and the next try at four, which is over a second.
  It now compares the segment with `snd_nxt`. The first version was replaced on that reasoning, and never timed.

## Measured

The scenarios are in `lab/scenarios/grey`: 8 balancers, 16 backends and 16,000 connections, on three cores of a busy machine. No connection broke, and every phone connected.

| Scenario | p99.9 wait | Longest | Runs |
| --- | --- | --- | --- |
| `no-replies` | 76 ms | 1.0 s | 1. An earlier version had 145 and 319 ms |
| `relay-dies` | 303 ms | 0.6 s | 1 |
| `one-reply-link` | 43 ms | 2.2 s | 1 |
| `large-replies` | 31 ms | 0.3 s | 1 |

With only two backends and 200 phones, one dead link of 16 gave a p99.9 of 0.7 s in one run and 1.2 s in another. The first run sent twice as many lone probes, which was taken back for its cost.
Behind a strict reverse-path filter with plain IP, a 20 MB download took 2.8 to 3.9 s through relays, and 0.3 to 0.5 s directly.

## Wrong guesses

- That probes from random ports would find one dead link. The few phones on it repeat seldom, so few probes were sent, and one pair in 16 never reached the threshold. Five of 400 phones hung for over 10 s.
  Unused turns are now saved, up to 48, and half of the pairs keep to the port that failed.
- That a probe which is not back when its partner is has been lost. In a lab of 100 million connections direct replies took 30 to 50 ms longer than relayed ones, and gates relayed with nothing lost.
  Each round now waits 90 ms, and twice as long again as any probe that turned up late. A late probe takes its evidence back. That delays relaying by about 0.15 s, which the table above does not include.
  After congestion it can delay it by seconds. Two runs of `no-replies` since then shared their cores with other work, and the lab's router held packets for 5.9 and 2.9 s. They had p99.9 waits of 9.0 and 4.4 s, and 50 waits of over 10 s in the first. One quieter run had a p99.9 of 14 ms and a longest wait of 1.0 s.
- That a small probe stands for every reply. With packets over 1,200 bytes lost, 67 of 400 phones hung. Half of the probes are now as long as the repeated reply.
  Probes of full size would not do: they would move replies off a narrow link on which path MTU discovery works.

## Rejected, by reasoning alone

| Option | Why not |
| --- | --- |
| Relay whenever replies go unacknowledged | A carrier's outage would move the whole fleet's replies onto the balancers |
| A probe every 100 ms | 36,000 packets a second in an idle fleet of 1,800 |
| A full trial of 32 pairs after each lost probe | Where no probe ever returns, the balancers' threads would carry them for good. A trial now opens with two pairs for each relay, twice a second at most |
| Relay plain IP through the balancer's TUN device | A probe would be routed straight back into it, and pass without meeting a router |

## What is left

- Relaying is done by threads, not in XDP. A fleet that forbids direct return everywhere needs far more balancer cores.
- Switches that drop packets with equal addresses, as a defence against the LAND attack, lose both probes of a pair. Nothing is relayed, and [the count of phones served](serving-health.md) takes the backend out.
- A loss beyond the router that turns the probe back is not seen by it. The same count catches that too.
- The probe crosses the link from router to balancer, but [balancers measure that themselves](router-link.md).

## Probes in a full network

In `change-storm` on 8 shared cores, 300 gates sent 9,000 to 18,000 probes a second once replies were late, while the
phones sent 2,000 packets. That was before late probes lengthened the wait. [A pause after a round of which nothing
returns](experiments/probe-back-off.patch) was tried and not kept: it fails `LossOnBothWaysMovesNothingAndCostsFewProbes`.

What was kept: once a direct probe comes late, rounds are spaced by eight times its delay. Spacing them after any late probe failed `ACutIsFoundWhereBothWaysAreSlow`.
In one run each, that version took the balancers' peak from 16,500 packets a second to 11,900, and the longest wait from 4.6 s to 0.4 s. The machine was also quieter, so the gain is not all its own.
In so idle a fleet, probes still outnumbered the phones' packets.

The cause was that time earned the probes. One repeated reply drew up to 48, and one of those that was 20 ms late drew 32 more, however little the gate sent.
Now eight replies earn one probe. Without savings a repeat gets two probes, and a lost one two pairs. A trial that has evidence is not limited, so a whole cut is found as fast as before.
One dead link of 16 takes longer to find at a gate that sends under 90 replies a second (calculated).
