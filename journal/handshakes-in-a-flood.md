# Finding a handshake's backend inside a flood

> This is about the gate of 0.3.0, whose code is at commit 5bf14ee. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

A SYN is placed by the table, but the ACK that follows is mid-stream, and needs evidence. Without a stamp it has none, and
it looks exactly like one packet of an ACK flood. If real handshakes share the flood's best-effort budget, they wait as long
as the flood lasts. The phone believes that it is connected, so that counts as a broken connection.

A SYN flood makes it worse from the other side: whatever is remembered about a SYN, a flood can demand millions of times.

## Options

1. **A short-lived tracking entry for each SYN**, with the ACK forwarded on it. Not built. It is a guess: when a SYN and its
   retransmission reach two backends, the entry names the loser, and if the winner then crashes its packets go to another
   host. It also makes every SYN of a flood a write to memory.
2. **Half-open connections claim only their hash bucket.** The claims then stay bounded whatever the flood's rate, since a
   gate gets SYNs in only the buckets of its own slots. But a bucket cannot tell a real ACK from a fake one.
3. **Half-open connections make exact claims.** The ACK matches the filter and gets the reserved budget, but only after
   the next poll, up to 400 ms later.
4. **Option 3, and the balancer remembers where recent SYNs went**, as a reason to ask and never as a reason to forward.

## Measured

[`experiments/handshakes-in-a-flood.toml`](experiments/handshakes-in-a-flood.toml) with `--stamps off`: two balancers, 500
new connections a second, and 100,000 fake ACKs a second against a best-effort budget of 10,000. One run each, on ten shared
cores. Option 3 is the product with the call to `recent_syns.remember` taken out of `decide_syn`; option 2 also sets
`record.vague = true` in `Handshakes::begin`.

| Option | Broken | Added wait, p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- |
| 2: buckets only | 753 of 8,348 | 25 s | 36 s | 37 s |
| 3: exact claims | 0 of 11,744 | 323 ms | 613 ms | 1.2 s |
| 4: and recent SYNs | 0 of 11,716 | 8.8 ms | 13 ms | 19 ms |

## The choice

All three of 2, 3 and 4, in layers, because each covers where the next gives out.

- Recent SYNs serve the common case at once. They are lost when the flow moves to another balancer between SYN and ACK.
- Exact claims cover that move. They cost every balancer work for every SYN in the fleet, so they are capped: 500,000 a
  second and 2 million at a time, shared among the gates, the youngest first.
- Beyond the cap a handshake claims its bucket. It can still be found after the table has changed, though only within the
  best-effort budget.

Remembering a SYN is a cache miss, so a balancer remembers 100,000 a second, unless an ACK flood has spent its best-effort
budget. Only then does the memory matter, and only then does a SYN flood pay for it.

## A wrong guess

We first thought that exact claims alone would do, since a phone retransmits. An idle phone does not: with SYN cookies on,
its one ACK is all that the server will ever get. That is why the wait for the next poll is not merely slow.

A unit test found a second fault here. A bounced SYN was hashed again with no memory of who had refused it, and with two
backends 5 SYNs of 100 spent all four rounds on the draining one.
