# Starved gates

## The problem

Three runs of [`share-reuse.toml`](experiments/share-reuse.toml) at once on four cores gave 368 to 490 waits of over 10 s each on 0.5.0.
A later build gave 938 to 1,297, two resets, and a new connection on a draining backend. We suspected the new rules for SYNs, above all [passing them on](shares-and-reuse.md).

## The difference was noise

Here each column is three labs that ran at once. The kernel moves threads between cores slowly, so one gate got 15 ms of CPU a second and the next 60.

| Waits over 10 s | Seed 2 | Seed 3 | Seed 4 |
| --- | --- | --- | --- |
| 0.5.0 | 1,072 | 616 | 1,205 |
| The later build | 993 | 207 | 734 |
| The same with `most_surplus` at zero | 297 | 448 | 507 |

So we starved the gates equally. Two labs run at once on three cores, and their 16 gates are pinned to a fourth with three busy loops, which leaves each 11 to 14 ms a second.
The scenario has no deploy, and both floods run from 2 s to 32 s. Each row is one such pair.

| Pair | Waits over 10 s | Accepted by servers from 8 s to 32 s | Calls that never connected |
| --- | --- | --- | --- |
| 0.5.0, the later build | 1,705, 1,663 | 5,741, 6,182 | 3,396, 3,071 |
| Without passing on, with it | 2,029, 2,111 | 5,538, 5,327 | 2,275, 2,138 |
| Before the fix below, after | 1,541, 584 | 6,511, 8,091 | 3,102, 2,809 |
| The same, with six busy loops | 2,160, 570 | 5,130, 8,303 | 1,868, 3,808 |
| 0.5.0, the fixed build | 1,849, 775 | 6,067, 7,440 | 2,470, 3,455 |

All the changes together cost nothing that this can see, so we did not measure the others one by one.

## The waits

Nine in ten were new phones that never got a socket. A reused 5-tuple is still claimed, so its first ACK needs a lookup.
The gate had seconds of lookups queued, and a balancer gives one up after 0.6 to 2 s. So the gate worked without rest and helped nobody.

| Option | Waits in three labs at once, which is noisy |
| --- | --- |
| Skip stale lookups, a batch in each turn of the loop | 1,177 to 1,474. The queues stayed full: a starved gate has a tick due in nearly every turn |
| Skip the whole backlog in one turn | 730 to 1,330 |
| Also look for no socket for a fake SYN that will not be repeated. That took 23% of a gate's time | 153 to 625 in six runs. Chosen. The lab reached only half as much flood in four of them, so go by the pairs above |
| A smaller socket buffer | Not tried: a sound gate needs the room when a balancer's flows move |

The queues now average under 0.4 MB. A gate with a hundredth of a core still fails many phones. Fewer connect and then hang, but in two pairs of three about as many more failed to connect.
The sure gains are 23% to 62% more connections accepted in the flood, and over twice as many in the 4 s after it.

## The resets

We caught two more, with the same causes in the report and their records kept. Each was a close at a drain's deadline, which the checker had dated too early.
The first two had no records, but came at their backend's deadline as well.

A vanished phone's ACK had waited in a lookup, and opened a socket after the 5-tuple's next phone had connected. A contest or the new phone's RST ended that socket, as it should, and the new phone got its own.
The checker took the first socket's end for the new phone's. We made it count a later socket as the phone's if the phone obeyed the one RST that its end sent, and took that out again (`experiments/later-socket.patch`).
A second reader showed that it excused two real breaches: a phone that is ousted from its socket, and one whose own socket is reset and opened again. So under such starvation the checker can still raise this false alarm.

## The draining backend's connections

We saw nine, two of them on 0.5.0. In each, the phone had sent a SYN before the drain was answered, and the lab had then dropped a packet at the time of its SYN-ACK.
The gate answered a repeat of that SYN within 0.6 s after the drain's answer. A gate that knows of a drain does not do that.

A drain is [answered without a silent gate's confirmation](../docs/api.md), and says so. The lab does not record that, so we infer it. The checker still counts these.
