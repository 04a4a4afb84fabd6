# A loose fit is not evidence

## The problem

A tracking entry is followed if both of a segment's numbers are within about 256 KiB of it. An ACK can leap further than that, and a silent gate cannot answer the lookup that follows.
So 0.5.0 followed a silent gate's entry for any ACK within 16 MiB. A reused port starts near its last sequence number, and one new cookie in 128 falls within 16 MiB of the last.
That connection's packets went to the former backend's host. Three of a model tester's 27 records had such a stray.

## Options

| Option | Verdict |
| --- | --- |
| No slack | Tried before 0.5.0: downloads without stamps stalled while their gate's process was down |
| Less slack | The odds fall only in proportion, and the stalls return |
| Test the segment against the cookie of the table's choice | It works only until the server has sent a byte |
| Delete the entry at a SYN | It helps only on the balancer that sees the SYN, and a fake SYN would cut a connection off from its silent gate |
| Hold the packet, and ask every other gate that could own it | Chosen |

The lookup asks the table's choice, the gate that this balancer sent the SYN to, and all that claim the 5-tuple or its bucket. If all deny the packet, it goes to the silent gate, which may still bounce it, and the entry moves.
If a second silent gate claims the 5-tuple, nothing tells the two apart, and the packet is dropped until one is back.

That alone would have failed the two tests once in 80 runs: of the cookies within 15 MiB, that many fit the entry closely. So an entry is also marked *outdated* when its balancer forwards the connection's bare RST,
or sees a SYN near its sequence number on a claimed 5-tuple. An outdated entry needs the same lookup. A fake SYN must guess the 5-tuple and come within 256 KiB (once in 7,300), and then costs one lookup.
Only SYNs that match the claims' filter read the entry, which is one fake in 60.

## The odds

All are calculated. The first four are for a connection without stamps that reuses a tracked 5-tuple near its last sequence number, and lands on another backend.

| A packet goes to the former backend's host, if | 0.5.0 | Now |
| --- | --- | --- |
| that gate is silent, and the balancer saw the SYN or the RST | 1 in 128 | Only if the new gate is no candidate: see below |
| that gate is silent, and the balancer saw neither | 1 in 128 | 1 in 11,000 |
| that gate answers, and the balancer saw the SYN or the RST | 1 in 11,000 | Never |
| that gate answers, and the balancer saw neither | 1 in 11,000 | 1 in 11,000 |
| it is a bare RST, and that gate is silent | Always | Only if no other gate owns it and the balancer saw no SYN |

The new gate is no candidate only if it is not the table's choice, and has claimed neither the connection nor its bucket, which lasts for one round of polls at most. The odds are then 1 in 128, as before.

At the target's size there are 12,000 new connections a second without timestamps. Suppose that 1% of them reuse a port so, and change backend. That was a stray every 90 s, and one a second while their former gates were silent.
Now the connection must also open by another balancer, and then move to the one with the old entry. If a rehash does that to one in 96, it is one stray for each million such connections. The gate bounces it.

Other evidence is unchanged, or better:

| Luck | Odds at 100 million connections, 96 balancers and 1,800 backends |
| --- | --- |
| Another flow's entry has this flow's hash, and fits both numbers | 3 entries in a bucket × 2^-32 × 1/7,300 × 1/11,000: 1 in 10^17 for each flow |
| A foreign timestamp names a member | 1 in 9,300 |
| An unclaimed segment answers the cookie of the table's choice | 1 in 2^26 |
| A new SYN is taken for a recent one | 1 in 2^32. It was 1 in 4,096 |
| A gate takes a new SYN for one that it has bounced | 1 in 2^24, if that cell is in use. The phone waits up to 4 s |

## What it costs

While a gate is silent, each leap of over 256 KiB costs a lookup of about five questions, and a flow gets 32 of those a second, and [a part of 5,000 more](bugs/leaps_stall_downloads.md). A connection whose 31-bit claim another silent gate shares by chance cannot leap at all:
with a third of 100 million connections on silent gates, that is 1.5% of them.

## Entries that end

An entry had no end: on a balancer that missed the RST and the next SYN, it waited for days for a connection to fit it.

| Option | Verdict |
| --- | --- |
| Exact numbers in a wider entry | Both numbers move, so a window remains. A narrow one costs a write for each packet and a lookup for each leap |
| Outdate it at a FIN | The balancer may not see that either, and each close would cost a lookup |
| Erase it when its gate releases the claim | A claim has the half of the hash that does not choose the bucket |
| **Go round the table, and outdate what its gate no longer claims** | |

A new connection's claim comes a poll late, so the sweep looks again once every gate has been heard 5 s later. It leaves a silent gate's entries alone. A round takes 17 s at the default size (calculated).
The odds of 1 in 11,000 now hold only for a connection that moves to this balancer within about 25 s of its predecessor's end there.

## Late packets

Seed 21020 of [the record check](record-checks.md#before-many-services) had a stray the other way round: a packet of a closed connection came to the backend of its port's next one. Its record was lost, and one more run of that seed had none.
Reading found three ways, which the unit tests `NextConnection.*` cover. We cannot say which of them that seed met.

| The late packet | Calculated odds | Now |
| --- | --- | --- |
| fits the new connection's entry | 1 in 11,000 | Never, if the new connection started 64 KiB or more further on |
| is within a leap of it, that gate is silent, and no gate has its grave | 1 in 128 | Likewise |
| shares the new connection's lookup, and is sent on with it | 1 in 4,096 | It gets its own lookup unless one of its numbers is within 64 KiB |

An entry fits 256 KiB to either side, but nothing of a connection comes before its first segment. So an entry starts with all of its slack ahead, and never moves back. At first only one that was made from a first segment did. That needs no new bit, and adds nothing to a tracked packet's path.
The price is that a stale entry reaches eight of Linux's later connections on that port, where it reached four.

So the seed is not explained for certain. Its flags were lost too. By default it has a round trip of 20 ms, and in our run none of 1,442 reused ports started within 640 KiB of its last connection. That leaves only the third way, and makes it unlikely.
The checker may also have erred: it gives a call that no server read the socket that was accepted from its port in its time. But that guess agreed with the wire for all 1,361 such calls in 21 records. The tap now keeps a stray's headers, which name its balancer and its evidence.
