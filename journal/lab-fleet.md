# How the lab holds a fleet

## The problem

The lab must run 1,800 backends on one machine, beside other labs, and leave nothing behind even when it is killed. It
must also make each fault real: a backend that "crashes" but lets its kernel send resets would hide the very case that the
third promise is about, since the phones would reconnect at once.

## Clean-up is the kernel's job

A lab that names its namespaces (`ip netns add`) and lists its processes must undo both, and SIGKILL gives it no chance to.
So nothing has a name. The lab is one process namespace, and its network namespaces exist only as descriptors in the
supervisor. When its first process ends, the kernel ends the rest, and the devices go with the last descriptor. The command
that the user started holds one end of a socket; when that closes, for whatever reason, the first process tears down.

A host's processes are whatever runs in its network namespace, found by a walk of `/proc`. Process groups were the obvious
choice, but nginx puts itself into a new session, and a program from `exec` is not the supervisor's child at all.

## A crash is silent by order, not by a filter

Killing a server closes its sockets, and the kernel sends a FIN or RST for each. Those leave only through the gate. So the
lab removes the fabric's route to the host, kills the gate, waits for it, and only then kills the server. A restart gets a
new namespace, whose cookie tells the gate that this is a new life. Its disk stays, as a real host's does.

## Starving a process

An overload that took 44 machines to show must show on one, so the lab has to make a process slow without making it absent.

| Option | Why not, or why |
| --- | --- |
| A cgroup's CPU quota | Not built. Hosts mount the controller in two ways, with different files, and a cgroup has a name, which a killed lab would leave behind |
| `SCHED_DEADLINE` | Not built. It limits a thread and not a process, and such a thread cannot start another |
| Niceness | It does nothing on an idle machine |
| SIGSTOP and SIGCONT, with the slice steered by the process's CPU clock | Chosen |

We first took a period of 10 ms, thinking that shorter was smoother. But stopping and waking threads is charged to the process, and
at small shares that left it no time to work in, and still overran. The period is now 2 ms divided by the share, from 10 to 100 ms, and a
debt halves the slices where it used to quarter them. Spinning processes, for 10 s each, with a load average of 25 to 32 on 32 cores:

| Share asked | Threads | Got, and longest absence, at 10 ms | Now |
| --- | --- | --- | --- |
| 0.5 | 4 | 0.497, 75 ms | 0.495, 122 ms |
| 0.1 | 4 | 0.098, 134 ms | 0.100, 60 ms |
| 0.02 | 1 | 0.020, 253 ms | 0.020, 200 ms |
| 0.02 | 4 | 0.027, 466 ms | 0.020, 200 ms |
| 0.005 | 1 | 0.011, 725 ms | 0.005, 300 ms |
| 0.005 | 4 | 0.048, 315 ms | 0.013, 200 ms |

An absence of several periods is a slice in which the busy machine did not run the process at all.

## What the kernel would not do

| Wanted | What happened | Instead |
| --- | --- | --- |
| netem for `lag` | Not built into the test machines' kernel | A mark routes the packets into a TUN device, and a thread writes them back |
| A queue of 50,000 packets on a TUN | "integer out of range" | 30,000 |
| nftables to readdress replies, as an ordinary user | Rewriting is refused in a user namespace | `tproxy` on one machine |

## Events on several machines

Each machine plays the whole seeded timeline for its own nodes, so there is no commander whose loss or delay could bend the
schedule. A partition needs rules only on its target's machine, since every packet of that host crosses that fabric.

`control:leader` is the one target that a seed cannot resolve. At first each machine asked the API at the event's time.
The test on three machines then killed two controllers: one machine was slow, and was told of the next leader. Now they ask
half a second early, and act half a second after the answer.
