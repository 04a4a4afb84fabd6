# Blaming a server only for what it did

## The problem

0.6.0 [leaves out a backend that serves nobody](serving-health.md). It took three things for failed clients that are not.

| What it counted | Who else causes that |
| --- | --- |
| A connection that the server closed without a byte | Every TCP health check, and every one-way message |
| A SYN that was answered and never finished | Any flood |
| Four failures at the start of a trial | Any monitor or scanner, before a real client has lasted 0.3 s |

That was thought safe, because a balancer must first find the backend far behind its pool. Large scenarios then missed shares by 26% and 80%.

## Finding the cause of the missed shares

Small scenarios with the same faults passed on 0.6.0 at first. Each figure is the worst share error of one run, on four cores.

| Round trips | `reuse.toml` on 0.6.0 | `lost-rack.toml` on 0.6.0 |
| --- | --- | --- |
| From 20 or 40 ms up | 8.2% | 1.4% |
| From 150 or 350 ms up | 5.6% | 3.9% |
| 600 to 750 ms | 6.5%, with one backend shut once | 49% |
| The same, with a faster deploy and other weights | 47% | |

A backend that returns is due its share at once. Its count of served clients follows a round trip, 0.3 s and a poll later, and a balancer allows about 1 s. So it is found behind, and in a flood its gate agrees, as `unanswered`.
Each trial is another return, so it fails again. Our first guesses, a raised weight and reused ports, shut nobody in these runs.
In the large scenarios the lab's own queues probably supplied the delay. We did not have those scenarios, so that is inferred.

With the rules below, the two scenarios gave 3.2% and 7.4%, and no backend was shut. [A third](unconfirmed-boots.md#a-boot-that-follows-an-unwatched-one) had another cause.

## The rules

- **A hang-up is the server's act.** It sent its FIN first, or a RST, and no byte. A client that sent bytes and closed first was served. One that sent none counts neither way, or health checks would hide a server that does hang up.
- **A stalled queue serves nobody.** Connections do not age while the oldest in the accept queue stays the same.
- **A door is mute only if no handshake finishes.** That must last 2 s from an answered SYN, and 16 times the door's usual gap between handshakes. A flood cannot stop real clients from finishing theirs.
- **Only a balancer's word ends a trial.**

## Rejected, by reasoning alone

| Option | Why not |
| --- | --- |
| Ignore unfinished SYNs during a flood | A gate cannot tell a small flood from lost replies, and an outsider chooses the size |
| A fixed time without a handshake | At one client a second, 2 s pass without one every eight seconds or so |
| Give balancers more patience | It would delay every true finding, and a longer delay would still pass it |
| Count a server that reads and then closes as serving | Proxies do that when their upstream is down, and 0.6.0 finds them |

## Costs, and what is left

- A failed trial of a server that hangs up lasts about 2 s, where four clients could end it.
- A backend that loses most of its replies, but not all, is no longer left out as `unanswered`. Relays are its only remedy.
- A door with no real clients can still be shut by an outsider who finishes handshakes elsewhere and floods it. So can one whose usual gap the outsider has first shortened. It returns after 5 s.
- An outsider who makes servers hang up, as by sending garbage, and who favours half of the backends with real connections, can have the rest left out.
- A health check that ends with a RST counts as served, and so can hide a server that hangs up.

The last four were read from the code, and not run.
