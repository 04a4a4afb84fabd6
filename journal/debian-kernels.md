# Checking on Debian's own kernels

**Problem.** The programs are developed on Linux 7.3, and users run Debian's 6.12 and 6.1. We assumed that a program which loads on one would
need at most a bound or two on the others. Booted under emulation, both programs were refused, while every test on 7.3 passed.

| Kernel | Program | Refusal | Cause | Fix |
| --- | --- | --- | --- | --- |
| 6.12 | The gate's egress | 528 bytes of stack in two calls, of 512 | Sending was inlined in the caller of stamping, so their stacks added up | Sending is a function beside stamping: 432 |
| 6.1 | The balancer | Unbounded index into the routes | The compiler dropped a mask after an XOR, and the verifier forgets bounds at an XOR | `bounded()` |
| 6.12 | The balancer | Over 1,000,000 instructions | It followed the whole decision again for each way through the parser | The general decision is a global function, checked once: 250,500 |
| 6.1, 6.12 | That fix | Arithmetic on a pointer | The compiler filled a struct's padding from a register that held one | Copy it by fields |

The balancer's refusals were the more dangerous. By default it then forwards in its threads, so a fleet would have worked at several times the cost.

7.3 gives no warning of the limit on instructions: it reported 6,771 for the balancer that 6.12 gave up on, and 6,941 for the fixed one. It reported
6,772 for the gate's ingress, which took 529,978 on 6.12. That program also takes 480 of the 512 bytes of stack.

**Options.**

| Guard | Cost | Catches |
| --- | --- | --- |
| Read the stack's depth from the object file | 1 s | The first row only. It gave the same 528 as the kernel |
| Boot each kernel and load the programs (`make kernels`) | About 2 minutes, and a download of 180 MB | All four |
| Boot each kernel and run the package under systemd (`under_systemd.sh`) | 3 to 4 minutes for each | Also the units' confinement and the upgrade |

The first is in `make test`, the second in CI, and the third is for releases. The times are from a busy 32-core machine.

## Room in the verifier

A loop that added up a segment's checksum made both kernels refuse the balancer. We guessed that the program had grown close to the limit. It had not:

| Steps, of 1,000,000 | 6.1 | 6.12 |
| --- | --- | --- |
| The balancer without the loop | 312,003 | 290,287 |
| With the loop and its body in one global function | Refused: the compiler hid the bounds of a size | Over the limit |
| With the body as a global function of its own. Chosen | 316,485 | 296,566 |
| The same, with hellos and the general way out global too | 306,608 | 286,812 |

The last row gains 1% of the limit and costs calls, so we left it out. The stack is tighter: the balancer's deepest chain takes 448 of 512 bytes. The gate's ingress takes 491,078 steps on 6.12.
`make kernels` prints these counts.

## Where a backend's sysctls are set

A file in `/usr/lib/sysctl.d` would switch Multipath TCP off and change ARP on every host with the package, operators' machines included. So the gate's
unit applies them. It starts before `network.target`, and so before servers choose their kind of listener. If that step fails, as in a container, the gate
still starts and names any setting that is wrong.

An upgrade stops on a host whose gate is running on a kernel before 6.9. Installing restarts nothing, but systemd would start the new program at the old
one's next crash, and it would refuse.

## A reset that was not ours

The migration test reset a phone once, at the moment of moving the route. We suspected the gate's new resets. Repeated with 60 visitors, it happened
in 1 move of 66, and no gate had counted a reset. A capture showed the router sending a plain IPv6 packet to another backend, whose kernel answered it:
Linux deletes an IPv6 route's next hops one at a time, and rehashes in between. With the old way behind a rule, 360 moves reset nobody.
