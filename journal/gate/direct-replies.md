# Replies that take the host's own routes

## The problem

A rule sent every reply into `hover0`, where a program stamped it and then looked up a route for it. That [never leaked](../gate-wiring.md#replies), but it imitated the host's routing and got it wrong:
sockets had the bare route's settings, rules for marks and ports were ignored, and a route that encapsulates dropped every reply. It also cost a second pass through the stack.

Stamping at the uplink cures all that. The hard part is the promise: no segment may leave unstamped or with a splice's inner numbers, whatever happens to routes, devices and filters while the process is dead.

## Options

| Option | Verdict |
| --- | --- |
| Put guarded devices in a group, and add `lookup main suppress_ifgroup default` before the gate's rule | An earlier prototype. It leaks by a device in a third group, by an unguarded leg of a multipath route, and behind another's tcx program. It cannot serve a host with rules of its own, and leaves groups and programs to clean up |
| Mirror the host's routes or rules in the gate's table | More imitation, and stale while the process is dead |
| No rule at all, and a pinned netfilter program that drops what is unguarded | A new device would hang connections until the process returned, where they work today |
| An LWT program on the gate's route | It cannot read sockets, and costs a route lookup for each packet |
| **A device that lives only as long as the process** | Chosen |

The gate's rule already passes a question on to the host's own rules if the answer is a device of [the decoy's group](../reverse-path.md). So the process makes a TUN device of that group, with four routes that outrank the others.
When the process ends, the kernel removes the device and its routes, and every reply goes through `hover0` as before. Nothing needs undoing for an upgrade, a downgrade or a removal.

That leaves the time in which the process lives, but is slow or paused. A netfilter program at the end of `OUTPUT` covers it. It reads the packet's route, and drops a reply unless the first tcx program of that device is the gate's,
and neither a route nor IPsec will wrap the packet. The process then guards that device, or gives up the direct way for ten minutes. One check closes all three of the prototype's leaks.

## What went wrong

- IPv6 sockets keep a route from the main table when another table changes. Losing an address is the one event that invalidates them all, so the device has a link-local one. This is from Linux's source.
- **A socket that had timed out four times never recovered.** Linux forgets such a socket's route. The guard against [a lower MTU](../lower-mtu-ends-orphan.md) took "no route" for `hover0`, saw 1,500 against 1,464, and dropped every ACK.
  An old test of that guard caught it before it landed. `hover0` now has the uplink's MTU while replies may go directly, so the process's death lowers nothing either.
- The gate splices behind any netfilter hook, and so had to learn to overlook its own.
- A gate that is ending closes its ports before it has taken `hover-direct` down. By our reading of a failed test, a successor that started in that time refused to run. It now waits up to 2 s.

## The programs' own packets

SYN-ACKs and the gate's RSTs have no socket, so they still ask `bpf_fib_lookup`. That question now has the real protocol, ports and DSCP. If the route adds headers, the packet comes in by `hover0` and the kernel forwards it.
Only `encap ip` was run, since the test machine's kernel has neither MPLS nor SRv6. So the netfilter program's refusal of wrapping routes and of IPsec has not been run.

The shared lookup of the default route is gone, with its lease and its listings of all routes. A fake SYN now costs 0.83 to 0.88 times a decapsulator's, against 0.70 to 0.73. That is the price of obeying the host.

## What is left

- Rules for marks, users and `iif lo` do not apply to SYN-ACKs, nor to any reply while the process is dead.
- At the process's death its guards may go a few milliseconds before the device. Each device that has carried a reply also gets a lasting filter within 0.1 s, which covers that.
- Fleets that tunnel replies to routers, as the lab's do, and containers still take `hover0`.

[short-paths](short-paths.md) has the figures.
