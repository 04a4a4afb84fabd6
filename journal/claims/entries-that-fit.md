# Tracking entries that fit a transfer, and not the port's next connection

## The problem

A tracking entry held both numbers in steps of 64 KiB, and fitted about 256 KiB around each. That was too narrow and too wide at once.

- **Too narrow for a transfer.** A retransmission from further back, or an ACK that leapt further, needed a lookup. A flow had 32 of those a second, and its other packets were dropped.
- **Too wide for a reused port.** Linux starts a port's next connection 65,537 past the end of the last, which was inside the entry. Only the new gate's cookie, a random number, then told them apart: [one in 11,000](../loose-entries.md#the-odds) went to the former backend's host. That lasted until a sweep came by, up to 25 s after the close.

## Options

| Option | Verdict |
| --- | --- |
| Widen the entry to the socket's window, as the gate reports it | Windows reach 32 MiB in both numbers, so a stranger would fit once in 4,000 and Linux's next connection once in 64 |
| Keep the entry, and make confirmed lookups free | No new strays, but each leap waits for a round trip and is reordered. Kept only for what the next row misses |
| **Hold both numbers exactly, and let one go far if the other has not moved at all** | Chosen. It is the gate's own rule for a socket |

An upload's ACK number stands still, and a download's sequence number does. An exact ACK number is 32 bits of the gate's cookie, so it is proof enough by itself.
An exact sequence number is not: a small device may start every connection at the same one. So a download gets its reach only after its gate has confirmed one leap. A stack with a window of a few kilobytes never leaps.

With exact numbers the near fit can also stop at 65,535, just short of where Linux's next connection starts.

An entry is now 16 bytes, and a cache line holds four where it held six. The table is a third full where it was half, so that about 1% of flows still find their bucket full (calculated). It takes 24 MB by default where it took 11.
A tracked packet that moves its entry pays one compare-and-swap.

## Ending an entry

[The sweep](../loose-entries.md#entries-that-end) was chosen because a claim had the half of the hash that did not choose the bucket. Now the bucket is chosen by the claim's half, and an entry holds the claim's whole key.
So each change that a balancer reads from a gate's log looks at one bucket, and outdates the entry if its own gate's socket has gone, or another gate has one. The sweep stays for entries that never had a claim, and for gates of 0.6.1.

## The odds

All are calculated. They are for a connection without stamps that reuses a 5-tuple, lands on another backend, and then moves to a balancer that did not see its SYN. The packet that strays is bounced unread.

| | 0.6.1 | Now |
| --- | --- | --- |
| For how long after the old connection | 25 s, and an hour if it was aborted | Until that balancer next polls either gate: 0.4 to 3.2 s |
| An entry; Linux's next connection | 1 in 11,000 | Never |
| An entry; a random first number | 1 in 80 million | 1 in 500 million, or 60 million after a leap |
| An entry; a device with a fixed first number | 1 in 11,000 | 1 in 16,000 |
| The same, after its gate confirmed a leap of 224 KiB | 1 in 11,000 | 1 in 2,000, or 1 in 64 if its request is as long. We know of no such device |
| A claim; Linux's next connection | Not followed | Never |
| A claim; a random first number | Not followed | 1 in 17 million |
| A claim; a device with a fixed first number | Not followed | 1 in 33,000 |
| A claim of another 5-tuple | Not followed | 1 in 4 × 10^11 |

Claims are on every balancer and an entry is on one, so the rows for claims apply to any move, where those for entries need a move to that one balancer of perhaps 96. The time is ten times shorter, and a claim's odds are three to five times longer.
For devices with a fixed first number, strays for each move are therefore about three times as many as before at 96 balancers, and fewer than before with up to 30. For Linux, which was nearly all of the old figure, there are none.

The last case cannot be ended at the balancer. Until it polls, the new connection's packet can be bit for bit one that the old connection might send, and `NorDoesItInTheSecondsAfterThat` stays marked for that.
A first segment is safe, since one that answers the table's choice is always looked up.
