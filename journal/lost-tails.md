# Connections that end across a gate's outage

> This is about the gate of 0.3.0, whose code is at commit 5bf14ee. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

The [independent check](independent-check.md) left three findings on gates that failed every few seconds. Two half-closed streams never
got their last bytes, and one phone's FIN never came. An abort or a deadline's RST was often not told to the phone, sometimes with no
outage near it. And timestamps went back when a gate died between two switches.

One stream in 10,000 is too rare to trace, so [a stress](experiments/lost_tails.py) runs 120 streams a second through three gates
that are each out for about a third of the time: killed, stopped or paused, with a kept, old or empty disk. It captures both ends.
All figures are from 7 cores of a busy 32-core AMD EPYC virtual machine, on Linux 7.3, with up to four runs at once.

## Lost tails

We suspected the adoption of sockets in LAST_ACK, and the window of 65,536, since one tail was 69,106 bytes. Neither was the cause.
The first 40,800 streams all ended. The next run lost 5 of 24,000, and that host's `TCPAbortOnTimeout` was 5. One of them:

| Seconds | The server's socket | The gate |
| --- | --- | --- |
| 0 | Sends, and is closed 1 s later with 13,702 bytes to go | stopped |
| 0.2 to 3.3 | Tries five times | stopped until 3.5 |
| 6.8 | Tries | killed at 6.7 |
| 13, 27, 54 | Tries | out each time, and up for most of the time between |
| 106 | Gives up, and sends no RST | up |

Linux gives a closed socket 102 s, where an open one has 15 minutes, and only four of its tries come after the first 4 s. The
phone was never told, because the gate took two FINs to mean that it knew. We have no capture of the check's own two cases, so that
they were the same is an inference.

| Option | Outcome |
| --- | --- |
| Raise `tcp_orphan_retries` | It is the whole host's setting, and the wait stays |
| Let TCP hear that the device drops, so that it does not back off | It then counts a failed probe every 0.5 s, and gives up in 4 to 8 s (from our reading of Linux; not tried) |
| Forge a duplicate ACK | After a timeout the window is one segment, and that is in flight (likewise) |
| ICMP "unreachable" to every socket that is backing off | It would shorten all waits. But `SO_ERROR` shows it, and a server with `IP_RECVERR` takes it as fatal |
| **The same, only to sockets that their server has closed** | Chosen. No server can see it |

That left one loss in the next 120,000 streams, of another kind: the phone's window had closed, its update was lost, and the eight
window probes fell in outages. ICMP does not move that timer. So the gate's own probe's answer, which it would drop, goes to the phone one
number behind, and draws the window.

| Lost, of 48,000 streams (seeds 3 and 4, 200 s each) | Threads, before | Threads, after | Kernel, before | Kernel, after |
| --- | --- | --- | --- | --- |
| The server's tail | 44 | 0 | 4 | 0 |
| The phone's tail | 1 | 1 | 0 | 4 |

A phone's closed socket has the same 102 s, and the gate cannot prompt it. Runs between the two fixes lost 10, 1, 3, 0 and 0 that way.
They come in clusters, since timers that start in one outage stay in step. In the seven that we traced, each of the last tries met an
outage, or the 0.2 s in which a gate with no state waits for its id.

## Resets

There were three causes.

- **The RST was sent while no gate ran,** and the next had only a stale record, since the loans were lost.
- **The socket was aborted between a start and its probe,** so its RST did not fit the stale record.
- **No outage near it.** A gate with no state took the probe's answer to mean that all before it was acknowledged. What was sent in the
  outage was not, so a later RST stood ahead of the phone. The phone's challenge ACK looked late, and was dropped. The gate now asks the
  kernel how much is in flight.

The threads' loans are now a file. For the kernel's we weighed:

| Option | Why not |
| --- | --- |
| Find the attached program's map by its id | That takes `CAP_SYS_ADMIN`. It would work in the lab, and not under the packaged unit |
| Pin the map | The unit would need a BPF file system that it may write to |
| Leave the map's descriptor with systemd | Only under systemd, so the lab would not test it |
| **The program sends a proven RST itself, and a socket's abort counts as its probe's answer** | Chosen. The phone hears at once, and it works with an empty disk |

The process must still see that RST, to end the record, so the program clones it. At first the phone got both, which a test refused.
And the lab's crash of a host had relied on a dead gate to keep its dying server quiet.

| Phones not told, of aborts (seed 1, 50 s) | Threads, before | Threads, after | Kernel, before | Kernel, after |
| --- | --- | --- | --- | --- |
| Over 1 s from any outage | 72 of 1,909 | 0 of 1,982 | 0 of 1,815 | 0 of 1,866 |
| Near a restart, kept disk | 406 of 1,148 | 0 of 1,146 | 536 of 1,181 | 0 of 1,189 |
| Near a restart, old or empty disk | 1,008 of 2,620 | 760 of 2,578 | 969 of 2,680 | 1 of 2,618 |

With threads and no state, a socket that went during the outage leaves no numbers to send a RST by. A run on more crowded cores, when
the program passed only aborts and not the RSTs that answer a phone, left 1 of 1,279 untold with threads and 4 of 1,290 in the kernel on a kept
disk. Those five were not traced.

## Timestamps

With stamps off, the shortcut sends the real clock while the record may still hold a stamp. If stamps came back on during a restart, that
record looked steady, and the next stamp was rounded down. The shortcut passes the real clock only for a connection that is claimed as
foreign, so a starting gate now rounds up for all of those. That needs no loans.

## Found on the way

The check then saw 200 sockets go unprobed for 11 s. Their first probe had come within 500 ms of the last gate's, so Linux did not answer.
The next round was due 600 ms after the last probe, and a phone that spoke had its own probed at once, which put the round off each time.
