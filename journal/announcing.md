# Announcing through BIRD

## The problem

A router must send to a balancer only while it can forward. BFD between the router and BIRD covers the host, but BIRD is
another process: it goes on announcing for a balancer that has crashed, frozen or not yet caught up.

## Options

`experiments/announce_waits.py` runs three of them side by side on one host, each announcing an address of its own, and
times the router's table. Medians and ranges of 7 trials, in ms, on a 32-core machine at a load of 50 to 110:

| Way | Stopped | Killed | Frozen |
| --- | --- | --- | --- |
| A route over a device that dies with the process | 767 (762–771), on exit | 12 (8–19) | never |
| An address with a 1 s lifetime, renewed every 100 ms | 1,147 (987–1,175) | 1,023 (915–1,076) | 924 (907–1,123) |
| **That device, with the balancer answering BFD on it** | 27 (13–49) | 12 (8–19) | 287 (266–307) |

The first two could be made to withdraw at once on a stop, so only their other columns count against them. A second is the
shortest lifetime that Linux offers, and in an earlier run, at a load of 200 to 400, the lease lapsed once with no fault at all.

Two more were not built:

- **`enable` and `disable` on BIRD's control socket.** A dead or frozen process cannot say `disable`, and the balancer would
  need the right to reconfigure BIRD.
- **BGP in the balancer.** Its shortest hold time is 3 s, so it would need BFD as well.

## What was chosen

The balancer makes a point-to-point TUN device, and BIRD has a static route over it with `bfd`. A UDP socket would have had to
share port 3784 with BIRD, and would not have shown a crash at once.

The balancer answers each BFD packet with one of its own and keeps no state or timer, which takes 60 lines. It answers from
the control thread, just after the tick that notices a pause, so a balancer that wakes up behind is not announced until it has
caught up. Six answers at 50 ms may be missed. It says "down" rather than "administratively down", which a peer may take as
no reason to drop routes.

With no fault, phones resent 0 to 7 segments in a trial of 4,300 echoes; through a graceful stop, 0 to 3. We first counted
two dropped packets at each stop. A capture showed them to be the host's own multicast listener reports.

Two slow trials are unexplained. One lost host took 1,150 ms to withdraw. In the earlier, overloaded run, one freeze in ten took
11 s, and the lease did not lapse in that time either, which points at the shared kernel rather than at BFD. No connection
failed in either.

## Packets in and out

The service's addresses are routed into a second, persistent TUN device. The kernel then splits merged packets and finishes
checksums, which a packet socket would have left to us. The price is that forwarding must be on, so the balancer refuses to start
without it rather than announce a black hole. It does not switch it on itself, since for IPv6 that makes a host ignore router
advertisements.

A gate answers by raw sockets with no address. The kernel routes those by destination alone, so the gate's rule for the
service's source address does not catch them again, and no mark is needed.

## A balancer that was never announced

One run of the system tests failed in a test about something else, and the next passed. Fifty runs of that test on a loaded
machine failed six times. We first blamed BGP's back-off after the router's restart. But a dump showed every BGP session up, and
one balancer's own BFD session down, having never heard a packet. BIRD's log had the cause: `bind: Cannot assign requested address`.

The balancer brought its link up and then gave it an address. Linux tells its listeners of an address just before it adds the
route that `bind` looks for, and BIRD opens a session's socket once. Now the address comes first, and BIRD hears nothing that it
acts on until the link is up. Under the same load, 3 of 294 starts stuck before, and none of 1,040 after.

A test that gave BIRD real-time priority on the balancer's core did not catch the old order, so the test that stayed checks the order itself.
