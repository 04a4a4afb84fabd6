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

With the rules below, the two scenarios gave 5.0% and 4.7%, and no backend was shut. A first version gave 3.2% and 7.4%. [A third](unconfirmed-boots.md#a-boot-that-follows-an-unwatched-one) had another cause.

## The rules

- **A health check counts neither way.** That is a connection which its client closes first, with no byte in either direction. If it counted as served, it would hide a server that does hang up.
- **A one-way door serves nobody, and so do all of its pool.** A message that gets no reply looks like a hang-up, so only the comparison can tell them apart. While nine in ten of the last half minute's connections were hung up on, one that lasts unanswered does not count as served either. So a stall of up to 3 s puts no other backend behind.
- **A stalled queue serves nobody.** Connections do not age while the oldest in the accept queue stays the same.
- **A door is mute only by its own past** (`gate/health/mute_watch.hpp`), which a flood cannot change. Either under half of its usual handshakes finish, while it answers fewer than four SYNs for each of those. Or none finishes, for 2 s from an answered SYN and for 16 times its usual gap.
- **Only a balancer's word ends a trial.**

## What failed

A model tester found five faults in the first versions.

| First rule | What it missed |
| --- | --- |
| A client that sent bytes and closed first was served | [A server that answers no half-closed request](bugs/half_close_hides_a_hang_up.md) failed 510 of 1,500 clients. And [gates of 0.6.0 fell behind](bugs/upgrade_leaves_quiet_servers_out.md), since they count otherwise |
| A door is one-way for 20 s after nine endings in ten had no word from the server | [A hang-up of the whole pool](bugs/common_hang_up_hides_a_faulty_server.md) could hide the one server that did not recover, by reading. [One-way clients that stay](bugs/one_way_pool_keeps_a_faulty_server.md) hid any fault |
| A door is mute only if no handshake finishes | [A monitor hid a mute backend](bugs/one_finished_handshake_hides_a_mute_backend.md), and 467 of 1,330 clients hung |

## Rejected, by reasoning alone

| Option | Why not |
| --- | --- |
| Ignore unfinished SYNs during a flood | A gate cannot tell a small flood from lost replies, and an outsider chooses the size |
| A fixed time without a handshake | At one client a second, 2 s pass without one every eight seconds or so |
| Give balancers more patience | It would delay every true finding, and a longer delay would still pass it |
| Count a server that reads and then closes as serving | Proxies do that when their upstream is down, and 0.6.0 finds them |

## Ending the costs

Those rules had three costs against 0.6.0, and it never compared pools.

| Cost | What ends it |
| --- | --- |
| After the whole pool had hung up, a server that did not recover cost 223 clients at 400 calls a second, against 57 | A connection that the server has answered counts as served, even at a one-way door |
| With nine clients in ten one-way, [gates on the two sides of that limit](bugs/mixed_door_leaves_sound_backends_out.md) counted differently | Balancers judge both with and without the doubtful connections |
| [A backend that lost most replies](bugs/mute_backend_without_a_past_stays.md) stayed in a flood, or if it had no better past | Its unfinished handshakes count once it has been behind for 2 s, nearly alone |
| [A canary](bugs/canary_that_hangs_up_stays.md) had nobody to be compared with | The pools of a split are compared too, [if their servers reply](bugs/slow_pool_shuts_a_sound_one.md) |

| Rejected on paper | Why not |
| --- | --- |
| Let doubtful connections count for less and less towards the limit | Gates that count a little still put those that count none behind, only later |
| Excuse a gate that has left some uncounted | It would hide a server that hangs up, if one client in twenty is slow to speak |
| Judge by the pool only a door that has never kept up with it | A backend that answers only a monitor keeps up while the pool is idle |

A first version forgot to wait 2 s after a door had last passed SYNs on. `test_fake_syns_leave_capped_backend_out.py` failed at once.

A backend without a past cannot be told from a sound one whose replies an outsider ignores while it calls the others. The first hangs its clients for good, and the second only moves them. So that evidence counts, but against a sixteenth of a pool at most.

## Costs, and what is left

- A failed trial of a server that hangs up lasts about 2 s, where four clients could end it.
  In the tester's 12 runs, a server that hung up cost 62 to 86 clients of 1,500, and 58 to 94 on 0.6.0. Two runs on starved cores cost over 300.
- In a flood, or without a better past, a backend that loses most of its replies is found 2 s later than on 0.6.0, [if its share has just risen](bugs/steady_mute_backend_is_found_late.md). Two such backends of a small pool are not found.
- A door with no real clients can still be shut by an outsider who finishes handshakes elsewhere and floods it. So can one whose usual rate the outsider has first raised. It returns after 5 s.
- An outsider who makes servers hang up, as by sending garbage, and who favours half of the backends with real connections, [can have the rest left out](bugs/garbage_shuts_a_sound_backend.md).
- A health check that ends with a RST counts as served, and so can hide a server that hangs up.

The last four were read from the code, and not run.
