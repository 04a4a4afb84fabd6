# Waiting for the kernel's network lock

## The problem

Linux has one lock, RTNL, for the devices, routes and filters of all namespaces. In a whole run of the tests, a
[restarted gate fell silent](bugs/network_lock_silences_new_gate.md) while other labs held it.

A probe then took the lock every 30 ms for 100 s of such a run. It waited for 21.5 s in all, and for 2.0 s at the longest.
Whenever it waited, we read the kernel stacks of the tasks that were asleep.

## Who holds it

| Asleep with the lock | Seconds of the 21.5 |
| --- | --- |
| A dying namespace takes XDP programs off its devices | 7.6 |
| A balancer attaches its XDP program | 6.0 |
| A link loses its carrier | 1.9 |

The first two are one wait. The kernel calls XDP programs through a table of 48, the dispatcher, and waits for an ordinary RCU
grace period after each change to it. Most other waits under this lock are expedited. Of 1,043 grace periods, the median took 32 ms and the longest 1.2 s.

| Option | Result |
| --- | --- |
| Expedite all grace periods | Not tried. It is a setting of the whole machine, which tests have no business changing |
| Fewer labs at once | Not tried. One lab that restarts four balancers holds up its own gates |
| Fill the dispatcher before the tests start | Chosen. An attachment took 26 to 46 ms in 27 tries while there was room, and 1 to 9 ms in 43 once it was full |

A program that finds no room is reached by an indirect call. That holds for every XDP program on the machine until the run ends, so take no benchmark beside one.
`tests/runner` fills the table only for a run of 100 jobs or more, and gets only the places that are free as it starts.
A real balancer has a kernel to itself, and waits once.

## Who waits for it

We read what the serving threads call, and sampled the main threads of the gates and balancers in the same 100 s.

| Thread | Waits for the lock or a grace period |
| --- | --- |
| A gate's, before its first answer | Yes, to find the last gate's programs and the fleet's devices. That lengthens a restart |
| A restarted gate's, after its first answer | It did, to set up the host. No longer |
| A balancer's control thread | Only before its loop begins, when it has asked for no traffic. A restarted one's predecessor forwards meanwhile |
| A balancer's packet, sending and BFD threads | No |

All of them leave their state folders to other threads. They wrote their own log lines until [those went through a queue](bugs/blocked_log_stops_a_node.md).
