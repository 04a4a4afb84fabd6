# Lost replies, and backends that serve nobody

**Unfinished.** `experiments/reply-paths.patch` holds a draft. It has never been linked, shown to a BPF verifier or run, and nor have its tests. Every figure here is calculated.

## The problem

Health is asked by the way that packets come in. A backend reads `up` while its replies are lost, its conntrack table is full, or its server hangs up on everyone.

## The draft

- **A probe.** When a reply must be repeated, the gate sends a SYN-ACK from the service's address to that same address, echoing its own stamp. A router hands it to a balancer, which returns it.
  A bare ACK would not do: conntrack's loose mode would admit it where kube-proxy's rule drops real SYN-ACKs.
- **Pairs.** If that is lost, 32 pairs follow: one probe directly and one through a balancer, with the same ports. A pair scores +1 if only the relayed one returns, and -3 if only the direct one does.
  Replies are relayed from 24. Loss that hits both alike gets there with a chance of about 1.84^-24, or one try in two million.
- **Relays.** A gate uses up to eight. Without its process, its programs pass over a relay that brings no packets, and a socket that keeps timing out tries every way.
  A balancer relays only a member's TCP from the service's address and ports, in its threads.
- **Phones served.** A gate counts the connections that were not dropped, hung up on or left in the queue. A balancer adds half of what a backend was due, by its slots, and subtracts what it served.
  At 12 it tells the gate; for Poisson arrivals at a sound backend the chance is about e^-19 a try. The gate steps out only if most of the phones that it took have failed, for 5, 15, 45 and then 60 s.

## Rejected, by reasoning alone

| Option | Why not |
| --- | --- |
| Finished handshakes over answered SYNs | A flood lowers it |
| A probe every 100 ms | 18,000 packets a second in an idle fleet of 1,800 |
| Relay plain IP through the balancer's TUN device | A probe would be routed straight back into it, and pass without meeting a router |
| Read `nf_conntrack_count` | A table that is full of entries which can be evicted refuses nobody |

## What the draft lacks

- `relays_replies` in the API and `hover status`, which its system tests read; doctor; an alert; docs; the simulation.
- `CAP_NET_RAW` in the balancer's unit, without which plain IP is not relayed.
- Room for its two new fields in `PollAnswer::room_for_claims`.
- Probes in labs of several machines. A comment cites `serving-health.md`, and means this file.
- A fault in one family or port of several may stay under the threshold. A cap or slow start that acts outside the table could be taken for a fault during a flood.
- A trial gets the backend's whole share of SYNs, not a few.
