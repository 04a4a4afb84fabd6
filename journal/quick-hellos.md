# Quick hellos, in a flood and behind slow routers

[hellos.md](hellos.md) has the design that this starts from. `experiments/behind_bird.py` made these figures: real BIRD 2.0.12 on the hosts of
docs/deploy.md, on a shared 32-core AMD EPYC virtual machine whose load is given where it mattered.

## The floor

A message that is sent to a dead host waits for one retransmission, 207 ms, if the route has gone by then. The router gives up three intervals after the last
answer, which came on average 0.44 of one before the loss. So at an interval of *t* about 2.56 *t* of that second's messages must be delayed: 2.6% at 10 ms.

Three thousand connections each send a checked message a second, at random. A round is five losses, and about 5,000 messages of the lost host. The ways took turns, at a load of 40 to 66:

| Way | Delayed over 100 ms, by round | p99.9, ms | Calculated |
| --- | --- | --- | --- |
| 100 ms, and BIRD answers, as in 0.3.0 | 25.6%, 24.7%, 27.4% | 657, 633, 651 | 25.6% |
| 10 ms, and XDP answers | 2.7%, 2.5%, 3.2% | 214, 216, 225 | 2.6% |
| 300 ms, and XDP answers; one round | 78.4% | 1,572 | 77% |

`lab/scenarios/host-loss.toml` asks the same at peak, on a quiet machine of that kind, with 0.3.0's `hover` under today's lab. The three took turns, and no run broke a
connection or withdrew a live balancer:

| | p99.9 of `moved_wait_ms` |
| --- | --- |
| 0.3.0, greetings at 100 ms | 704, 655, 660 |
| BFD at 100 ms | 661, 662, 663 |
| BFD at 30 ms | 225, 230, 228 |

So all of the gain is the interval's: at 100 ms the first retransmission can be lost too. The scenario takes about 13 cores, and failed both times that we ran it beside a load of 50 to 80.

## A flood loses hellos too

We took it that an answer from XDP could not be late. But one core held the receive thread, the balancer and its BIRD, and was offered three to five times
what it could take. The receive ring then lost 70 to 80% of everything, hellos included, and the router withdrew the balancer every few seconds, at any interval.
That is the worst moment to pass its load on.

A queue of its own for the hellos would depend on the card, and we had none to try. A timer in the process would have to get that core. But BFD does not need the *hello*: the
router only wants to hear from us, and any frame of the router's proves the way here as well as a hello does. So XDP keeps its last answer to each router. Where it already reads the
clock, once in 256 frames, it checks whether that frame's router is a quarter of an interval overdue, and if so turns the frame into a copy of the answer. The heavier the flood, the
sooner it notices. The price is one frame an interval, and only while hellos are missing. The other 255 frames run no more instructions.
That price was also paid when a router was merely late, so since 0.6.1 [a thread forwards the frame's packet](bugs/late_hello_costs_a_packet.md).

| False withdrawals | Interval | Load on the machine | Offered, packets/s | Lost at the ring |
| --- | --- | --- | --- | --- |
| BIRD answers: 50 in 15 s | 10 ms | 40 | 1.0 M | 81% |
| XDP answers: 51 in 15 s | 10 ms | 40 | 1.0 M | 79% |
| XDP answers: 17 in 15 s | 100 ms | 40 | 1.0 M | 80% |
| **XDP also repeats: 0 in 600 s** | 100 ms | 30 to 66 | 0.8 M | 69% |
| 5 in 600 s | 30 ms | 110 to 180 | 0.5 M | 61% |
| 5 in 600 s | 10 ms | 30 to 66 | 0.8 M | 68% |
| 263 in 600 s | 10 ms | 110 to 180 | 0.5 M | 61% |

What is left grows with the machine's other load, which can keep the receive thread or the router's BIRD off a core for three intervals. We did not trace it, and so
cannot claim none at 10 or 30 ms. The documented interval stays 100 ms. The threads' engine has no such repeats.

Our first run with repeats showed no gain at all. Its flood came from the switch port's MAC address and not the router's, and the program rightly took it for a stranger's.

## Routers that stop at 300 ms

Balancers can watch each other faster than such a router will. We built two ways for a peer that has missed three answers at 10 ms to act on it (`watcher` in
`experiments/behind_bird_roles.py`, IPv4 only):

| With the router at 300 ms | Delayed, by round | p99.9, ms | With the watched balancer flooded for 30 s |
| --- | --- | --- | --- |
| Nobody helps | 78.4% | 1,572 | not run; none withdrawn at 100 ms |
| The peer takes the next hop, by gratuitous ARP | 23.6%, 3.3%, 3.1% | 11,881, 213, 219 | 184 false takeovers |
| The peer tells the router "down", in the other's name | 7.3%, 4.5%, 17.5% | 314, 268, 875 | 243 accusations, and 107 false withdrawals |

Both win when a host really dies, most of the time. Neither is kept:

- The watcher's hellos are lost in a flood as the router's were, and it has no other traffic to stand in for them. Each false alarm then moves the flood to the accuser. The
  watched balancer could send unasked, but then every balancer's fate hangs on a peer's 30 ms of scheduling, which the table above shows to be the weak part.
- A takeover moves the host's whole address, its polls included. In one loss of fifteen, every message was delayed and some for 12 s; we did not trace it.
- Both forge another host's address on a shared link, so they cannot work where each host has a routed port, or where the network checks addresses.
