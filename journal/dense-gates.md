# A gate with two million connections

## The problem

With 2 M connections, a model tester found a restarted gate silent for 5 s, and a deadline took 72 s on the thread that answers polls.
The targets are 0.3 s, and 10 s on eight cores. The first is just met. **The second is missed.**

## A restart

- **Claims are taken in by steps.** Meanwhile polls get a page that follows no cursor, so balancers keep their old claims and prove nothing by them.
  The first version stored half-counted claims; a unit test caught that. A new balancer now waits for a gate that is counting, where it used to pass over a silent one.
- **The verifier runs on another thread.** We had guessed that the claims were the whole delay. On a busy machine, `strace` showed an empty gate taking 1.0 s to start, 0.64 s of it in the verifier.
  The last gate's programs are still carrying the packets, so a successor loads only the program that looks at sockets, and answers polls and lookups until the rest are ready. It invites no new phones meanwhile.
  The ELF is opened twice: in `gate-restarts.toml` on three cores, the gates took 1.33 cores instead of 1.10, and the p99.9 wait fell from 9.8 s to 2.5 s (one run each).
- **The first census does not wait for the verifier.** At first it did, so a balancer that lacked the gate's claims did not ask it, although it would have answered. The independent check saw such packets dropped for seconds on two crowded cores.
- **Not built:** adopting the attached programs would save that CPU, but not in an upgrade. Verifying them side by side gains little, since one takes three quarters of the time.

## A deadline

Threads abort the sockets in netlink batches, by the cookies of a census that is made before the deadline. These are aborts a second from `experiments/closing_sockets.cpp`:
one run of 9,000 loopback sockets on three cores, with no gate and no server to wake.

| Threads | Batches of 1 | Batches of 32 |
| --- | --- | --- |
| 1 | 86,000 | 153,000 |
| 2 | 215,000 | 247,000 |
| 3 | 233,000 | 321,000 |

That promised 9 µs a close. A real gate in the lab spends 38, which includes waking the server and carrying the RST over the lab's links.

A socket keeps its cookie in TIME_WAIT, and the kernel destroys it there too. So one that closed in good order after the census lost its TIME_WAIT, and was counted as reset.
`SOCK_DESTROY` takes no filter by state, and a fresh look at every socket would put a system call for each on the main thread. The gate looks only at those whose claims are no longer open.
A lost notice, or a close in the milliseconds that a batch waits, can still cost a TIME_WAIT.

## Measurements

Each is one run of real programs and servers, with phones that have no kernel socket. The whole lab had eight cores, and **shared them with a CI run and compilers**, at a load of 70 to 150 on 32 cores.

| Connections | Firewall | First answer after `exec` | Longest gap between later answers | First and last reset after the deadline |
| --- | --- | --- | --- | --- |
| 250,000 | stateful | 0.13 s | 0.12 s | 0.1 s, 4.1 s |
| 2,000,000, which dial another backend | stateless | 0.29 s | 0.37 s | 2.5 s, 24.4 s |
| 1,740,000, on a machine too busy to open the rest | stateless | 0.31 s | 0.31 s | 4.7 s, 32.5 s |

No balancer took the gate for silent. The drains began only 2 s before their deadlines, so the late first resets are the census.
The test machine tracks at most 262,144 connections, and a namespace cannot raise that, so 2 M behind a stateful firewall is untested.

## What is left

Quiet cores would not be enough. At 38 µs, 2 M closes are 9.4 s of all eight. The main thread also spent 8.9 s on them, probably in the claims, which it visits three times for each.

A profile on four busy cores gave the main thread a third of the gate's CPU. It spent 45% of that in the claims' table, and most of the rest reading closed sockets for its will.
Closed sockets also take up the closer's room until the claims are told, so the threads can run out of work. `experiments/dense-look-ahead.patch` frees that room first, and fetches claims ahead.

| 1 M connections, which do not dial again | Last close | Main thread | Whole gate |
| --- | --- | --- | --- |
| As it is | 16.9 s | 4.9 s | 24.1 s |
| With the patch | 17.1 s | 3.8 s | 24.3 s |

Each is one run, with the whole lab on four cores that other work shared. The patch made the closing no sooner there, so it is not applied. It has not run on eight quiet cores.

`lab/scenarios/closing/dense-deadline.toml` still fails. In one run on the same busy cores, 695,008 of 1 M were open 15 s after the deadline, against 795,384 before.
Over that run the gates got 0.7 of a core, and the lab, which was also carrying the redials, 5.4. So it may be a lack of CPU, but that is not shown.
