# Where the gate's programs sit

Except where a number is given, the options here were weighed from Linux 6.12's source and not built.

## Hearing that a socket has closed

| Option | Why not |
| --- | --- |
| A `sockops` program, which hears every change of state | It attaches to a cgroup, and the server's is unknown, so the root's: 64 programs at most, each run for every socket of the machine. A lab has 1,800 gates |
| The `inet_sock_set_state` tracepoint | Also for the whole machine |
| sock_diag's notices of destroyed sockets | They come late, with no sequence numbers, and only to a process that is running |
| **Traffic control alone** | |

A socket that ends either sends a FIN or a RST, is sent a RST, or has been retransmitting. The filters see all three, so the grave is written at the first sign and kept up. It is read only when there is no socket, so writing it early is harmless.

## Replies

They must follow the host's routes, by any device, and never leave unstamped ([stamp-layout.md](stamp-layout.md)).

| Option | It leaks when |
| --- | --- |
| A filter on every device | a device is new, or is made again, or loses its filter, until the process has noticed; for good if the process is dead |
| A rule that routes the service's source into one device of our own | the rule is deleted, or the device goes down |
| **The rule, and the same filter on the fleet's device** | both have gone |

The rule costs a second route lookup for each reply. It also keeps 0.3.0's device, addresses and rule, so an upgrade swaps filters and nothing else. A black-hole route behind the device's would stop a leak too, but on a host that ignores routes whose link is down it would
drop all replies whenever the process is dead, since a TUN device has a carrier only while it is open.

A program can look a route up only in the name of a device that forwards, so the gate turns forwarding on for its own. For IPv6 that makes Linux drop default routes learnt from advertisements, which deploy.md already ruled out.

## Handing the tables to the next process

Pinning needs a BPF filesystem, a name for each namespace, and somebody to clean up. The attached filter already holds the maps, and they go when it goes. Finding them by id takes `CAP_SYS_ADMIN`, which the gate gives up before it starts a thread.

## Firewalls

This was the way of 0.4.0. [who-makes-the-socket.md](who-makes-the-socket.md) says what replaced it, and why.

The kernel sees no SYN, so conntrack meets each connection at its ACK. `ct state new` rules accept that, but a firewall that wants a SYN first drops it.

| Option | Why not |
| --- | --- |
| Mark the service's packets untracked | Then `ct state new accept` no longer matches, and our accept cannot override another table's drop |
| Insert a conntrack entry from BPF | The ACK is then "established", and skips the operator's rules for new connections. The entry would also lack the window scales |
| Deliver by the loopback, which firewalls trust | It skips all their rules |
| **Show netfilter the handshake** | |

Just before it opens the socket, the gate sends a SYN and a SYN-ACK up the stack, marked as link-layer multicast. Netfilter tracks them and applies its rules, and TCP discards them. It costs two packets, and only where conntrack is in use.

What it misses: if a rule drops only that SYN, conntrack's default of picking up connections midway still lets the ACK in. Such a rule needs `nf_conntrack_tcp_loose=0`, as it does behind SYNPROXY. Asking conntrack whether the SYN got through needs a function that
exists only while its module is loaded.

## Mending

The process mends its wiring after any change to the host's devices or routes. That takes the kernel's one lock for all of them, in all namespaces. It first did so on the thread that answers polls, and an independent check found healthy gates
silent for seconds while others made and deleted veth pairs. It now has a thread of its own, and the loop reads the last verdict.

## Programs that hide the filters

A tcx program runs before every filter, any verdict of its ends the list, and the kernel announces none. Always going first would take packets from a firewall that is attached that way, so the gate goes first only on evidence.

| Hidden filter | Evidence |
| --- | --- |
| On the fleet's device | A client's packet reaches the process. Or probes go unanswered, and the filter has seen none for 1.5 s; a netfilter rule drops them only after it has |
| On `hover0`, for the gate's own packets | The same probes |
| On `hover0`, for replies | A packet lies in the device's queue, which the filter never lets happen. Probes would not do, since a server that has stopped listening gets none |
| On `hover-merged` | None is needed. While uploads are merged the gate lists that device's programs once a second, and stops merging if there is one |
