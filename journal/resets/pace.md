# The pace of a dead backend's resets

## The problem

Heirs spread their resets over 20 s, whatever the fleet could take. One dead backend of twenty cost its clients 20.3 s, and
the survivors could have taken them in half a second. When servers were slow, the same pace overran them.

## The choice

Three small parts, and none of them talks to a controller.

1. **A gate measures** (`IntakeMeter`). Every 100 ms it reads how many connections wait in its servers' accept queues. Those that
   opened, less the queue's growth, were accepted. A queue *stands* if some connection has waited through a whole step.
   The server was then never idle, so its rate is its capacity. The rate and the queue's length in time go in each answer to a poll.
2. **A balancer sets a rate for the pool** (`RedialRate`), from the slowest server in ten.
3. **It divides that among the heirs** (`ResetPacer`), by the clients that each has left. So the shares add up to one
   although no heir knows of the others, and all finish together. An heir asks its last poller ten times a second.

| Option | Why not |
| --- | --- |
| Each heir goes by its own queue | It does not know how many have died, and may be in another pool |
| The pace rides in each reset check's answer | A slow heir asks too seldom to hear that it may speed up |
| A window of clients that are told and not yet back | A client that never redials holds its place for good |
| The pool's median queue | Half of the servers are then overrun. In a pool of under ten the slowest now decides |
| `sock_diag` for the queue | It walks every listener of the host. The gate's program was already walking the port's own |

## The rule

[`redial_pace.py`](../experiments/redial_pace.py) is a fluid model of one survivor. Each cell has the seconds until 99.9% are back, and the
longest wait in the queue. *Braked* was the first proposal: twice the proven rate with no queue, and nobody at half a second of it.
*Level* is the product's. It holds the queue at half a second, and takes 3 s over a correction.

| Loss; logins a second | Limit | Fixed 20 s | Braked | Level |
| --- | --- | --- | --- | --- |
| One of nine; 1,000 | 0.9 | 20.4 (0) | 1.9 (0) | 1.5 (0) |
| Three of nine; 1,000 | 2.4 | 20.4 (0) | 4.8 (0) | 2.9 (0.6) |
| Three of nine; 40 | 53.0 | never | 59.5 (1.8) | 52.8 (1.8) |
| The same, and clients wait 0 to 5 s to redial | 53.0 | never | 63.6 (1.3) | 55.0 (3.5) |
| A zone of 100 M connections; 833 | 34.7 | 34.5 (4.9) | 37.4 (0.5) | 34.5 (0.6) |
| The same, and clients wait | 34.7 | **35.9** (4.9) | 47.5 (1.0) | 38.6 (1.5) |
| The same; 278, and clients wait | 109.5 | never | 130.6 (1.4) | 110.9 (3.0) |

Clients that wait put 2.5 s of delay in the loop, and a hard brake then swings between flood and idleness. Two constants matter for them:

| Change from the product's | The zone, with waits | Three of nine at 40, with waits |
| --- | --- | --- |
| None | 38.6 (1.5) | 55.0 (3.5) |
| A correction in 1 s, not 3 | 41.3 (1.6) | 61.4 (3.1) |
| The rate doubles in 0.5 s without a queue, not 2 | 37.9 (1.7) | 55.0 (**9.4**) |

The second would bring fast servers' waiting clients back sooner (8.2 s against 12.0, for three of nine). But a slow server's
clients then queue almost until they give up, so it lost.

**What it costs.** A server that accepts at once and queues inside shows nothing, and only the ceiling protects it. At 40 logins a second,
one dead backend of nine now leaves an 11 s queue inside it, where the fixed pace left none. Such fleets need `--redials-per-s`.
The higher ceiling for small storms first applied to the start of every storm, which took such servers' zone from 44 s to 53. It now shrinks with the storm.

## The wait before the first reset

An heir asked about a silent gate only every 0.5 to 4 s, and in turn of controllers that may have died with it. Heirs now name
their silent gates in answers to the controllers' polls, and a controller that has the removal says so. The heir asks that one for a permit
at once. The hint proves nothing, and needs no state. Asking at each new version of the set would have cost every heir two messages a second in a deploy.

## Results

These are single runs of `lab/scenarios/resets`, on three cores of a Xeon virtual machine that was compiling on the rest. Round trips are 20 to 100 ms.
Times run from the request for the removal until 99.9% of the clients have had an answer on a new connection.

| Scenario | Clients | Limit | 0.6.1 | Now | Longest wait to be accepted |
| --- | --- | --- | --- | --- | --- |
| `one-backend` | 4,000 | | 20.3 s | **1.1 s**; 1.4 s on a later build | 0.05 s |
| `rack`, at half its size | 8,000 | | | **1.3 s** | 0.04 s |
| `rack`, twice | 16,000 | | | 4.5 s, 4.4 s | 0.2 s |
| `slow-servers`: 40 logins a second | 11,716 | 48.8 s | | **50.8 s** | 2.9 s |
| The same with 100 | 11,877 | 19.8 s | 20.9 s | 21.2 s | 0.9 s; 1.8 s in 0.6.1 |
| `slow-servers-and-backoff` | 12,014 | 20.0 s | | 24.3 s | 2.7 s |

`rack` missed its 4 s. Its redials peaked at 12,000 a second, which is more than the lab's router could carry on those cores. It dropped 2,939 and 6,081
packets, and 7% of the second run's clients had to repeat a SYN. That shows a blind spot: **the pace sees only accept queues, and not a bottleneck before them.**
With 0.6.1's balancers, which give no pace, new gates fell back to the old one, and told 595 clients in 3.6 s.

## What was wrong at first

- A second death during the first one's repeats began at the ceiling, since repeats fill no queue and the rate had climbed. Found by reading. The rule now starts again.
- The pacer read an heir's entry after a review had erased another from the same B-tree, and so could give a wrong share. The simulation found it under the sanitizers.
- `slow-servers.toml` first had 100 logins a second, for which the limit happens to be 20 s. 0.6.1 passed it (20.9 s against 21.2), so it showed nothing.
