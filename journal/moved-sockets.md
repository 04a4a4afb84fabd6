# Telling a moved socket from a dead one

## The problem

A server can close a socket with `TCP_REPAIR`, which sends nothing, and restore it later. On 0.5.0:

- 4 of 4 phones that spoke meanwhile [were reset](bugs/slow_move_resets_phone.md). The gate took a missing socket for proof that the connection was over.
- A spliced connection [hung](bugs/late_move_loses_splice.md) if 65,536 others had opened since it did. Its splice went with the old socket, and the copy by flow had been pushed out.

## Options

The last was built first, and [then the first as well](#tcps-own-word). The others were ruled out by reading.

| Option | Why not |
| --- | --- |
| A tracepoint on TCP's changes of state | It is exact, but its link ends with the gate's process, so a move during a restart would still break. It also runs for every socket of the machine, once for each gate there |
| A probe on entry to `tcp_disconnect` | It seldom runs, but ends with the process too. It needs function tracing, and a function takes only a few dozen probes, which is fewer than a lab has gates |
| Let the process infer a move from a claim that had no notice of its end | Notices are lost when a server crashes, which is when phones must be reset soonest. A restart forgets which claims were open. It does nothing for the splice |
| Show the packet to the host, and let its firewall decide | The kernel would see packets that fit no socket, and a stateful firewall would stop the resets that are due |
| A larger table of recent splices | It is allocated whole, and churn pushes a silent connection out of any size |
| **List each connection in the programs until it gives a sign of ending** | It costs memory for every connection |

## The list

Every other end of a socket passes the gate: a RST either way, a segment from a socket that is shut both ways, a TIME_WAIT, or a second unanswered retransmission. Each strikes the flow off. So a flow that is listed and has no socket is away,
and neither a grave nor a balancer's word resets it. The entry holds the splice, which a restored socket takes. The programs keep the list, so it needs neither the process nor its folder.

A flow is listed while its socket has had no byte acknowledged, and again when it recovers from timeouts. Other packets do not touch the list. After each census a thread lists the sockets that are missing from it, such as those of a 0.5.0 gate,
and gives up the flows that have been away for five minutes.

The list also replaced a socket lookup: a firewall's RST finds an old connection's splice there.

## TCP's own word

The packets' signs were wrong both ways. A socket that is moved while it times out [was reset](bugs/slow_move_resets_phone.md), and one whose RST a firewall dropped [passed for away](bugs/unseen_end_passes_for_move.md), which 0.5.0 got right.
We had turned the tracepoint down because it ends with the process. That was a reason not to rely on it alone, and no reason to do without it.

A small program now runs at `inet_sock_set_state`. When a socket of the service closes, it lists the flow if `TCP_REPAIR` was on, and otherwise strikes it off. The signs remain for when the process is down, or the kernel has no tracepoints.

| To outlive the process | Why not |
| --- | --- |
| Pin the link | It needs a BPF filesystem that the unit may write, and somebody to clean up |
| A `sockops` program on the root cgroup | 64 at most, and it would outlive the gate's namespace too |
| A perf event, held by one of the filters' maps | It needs tracefs, and a tracepoint takes 64 such programs |

## A closed socket's splice

Once its server has closed it, a socket shrinks to a TIME_WAIT that has no storage, so it too depended on the table of recent splices. It needs no record. The phone has acknowledged everything by then, so the ACK in its FIN and the
TIME_WAIT's next number name the same byte, and their difference is the splice. The FIN's own number must be exact, and a grave, a stamp or a tracking entry must vouch for it.

## Cost

Calculated, not measured: 32 MB of buckets at the default size, 128 bytes for each open connection, and one insertion and a few lookups and deletions in a hash table for each connection.

## What is left

- While the process is down, a socket that is moved as it times out [cannot be told](bugs/slow_move_resets_phone.md) from one that gave up.
- Likewise, a socket whose every sign of ending is dropped before the gate, as by a firewall's rule on the way out, [passes for away](bugs/unseen_end_passes_for_move.md). Its phone is reset five minutes and up to two censuses late.
- Beyond twice the configured number of connections the list is full, and further ones are as in 0.5.0, but that a firewall's RST reaches only recent ones.
