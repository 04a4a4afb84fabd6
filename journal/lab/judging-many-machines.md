# A verdict from many machines

## The problem

At 100 million connections on 236 machines, the lab had given no verdict four minutes after its clients had ended. Every machine was idle, and nothing said what it was waiting for.

## We have not reproduced it

| Namespaces as machines, on 8 busy cores, with 0.6.1 | Result |
| --- | --- |
| 60, with 30,000 connections and the target's first three events | A verdict 6 s after the final check began |
| 236, with 60,000 | The fleet never started: the controllers acknowledged nothing in 60 s. It needs more cores |

So the cause is not known. Idle machines point at waiting, and each of these waits was found by reading:

| It was | At the full size, by calculation | Now |
| --- | --- | --- |
| Each machine sent its parcels one at a time, to machines that took one at a time | 140 new connections in a row, and one slow receiver holds up all senders | 16 at once, and any number are received |
| Machine 0 served the others in turn | Any retransmission timeout adds to all the others | All at once |
| Counts travelled as 8 bytes each | Occupancy alone is 0.8 GB into machine 0, and as much out, through one tunnel thread | Varints, mostly of one byte |
| The time of every reset, as 8 bytes | 265 MB | Sorted gaps, of one or two bytes |
| A round trip for each paced drain and each service | None here, but 1,000 with 1,000 services | One in all |
| A silent machine was waited for 5 minutes, without a word | | Named after 10 s, and lost after 30 |

None was timed by itself at that size. The report's `costs` now has the seconds of the final check, the settling and the verdict, so the next large run will say.

## A lost machine

Losing a machine with backends used to end the run, and all its figures. Now the others finish. The report names the machine and gives no verdict: its servers' records and its changes are missing, so the checker could blame the fleet for them.

## Left

- The routers' stalls on a half-idle machine. By reading, a router's one thread also runs the balancer's XDP and the gate for each packet that it sends, and the number of routers goes by the scenario's packet rate alone, without floods, repeats or new connections.
- Reproducing the silence, with all of a machine's cores.
