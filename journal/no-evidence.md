# Packets with no evidence: new phones and floods

## A new phone without timestamps

Its first segment had no stamp and no tracking entry, so it took a lookup. But it answers a [cookie](cookie.md), which has 24 bits of proof. Balancers could read only the 14 that name the backend.

| Option, on paper | Verdict |
| --- | --- |
| Track at the SYN | A flood evicts |
| Send it to the table's choice if the cookie names that gate | One in 2^14 is a guess: a crashed backend's 2,300 bare senders would stray once in seven crashes |
| Check all 24 bits | A fleet made 8.9 M lookups in one flood, and chance cookies broke two connections |
| **Check all 24, and only if no gate may claim the flow** | Built |

Gates now put their life and period in the `Checkup`, and send it for a few seconds after either changes. A balancer that misses them all makes lookups, as before. A segment is forwarded and tracked if it has no timestamp, its cookie offers none,
names the table's choice and has this period's seal, and the filter has no claim for it. A keepalive's second reading and the last period's seal are left to lookups. So any other segment passes once in 2^25.

**Over a whole fleet** (calculated):

- A claimed connection never passes, since the filter has no false negatives. That covers live connections, and a crashed backend's while it is a member.
- For an unclaimed one, a lookup would ask the same gate with four tries at the cookie and no rival. So this opens no socket that a lookup would not.
- What is new is a stray that the gate bounces, where a lookup would have carried only headers. It needs a crashed backend that has been removed while its phones still send. With 2,300 such segments that is once in 15,000 removals.
  If 1% of its 5,000 phones have foreign timestamps, stamps stray once in 190.
- A flood of 10 M ACKs a second makes an entry every three seconds. It takes an empty cell, or one that the filter says nobody claims; failing that there is a lookup. An entry whose claim is still on its way can be lost, at the cost of one lookup.

The filter's false positives, about 1.5%, still take a lookup. So do phones whose SYN was bounced, or whose table has changed since. In the unit test 200 new phones take none.

## An ACK flood

The stamp's check had already cut the fakes that reach a backend from 5.5% to 0.005%. But one in 50 matches the filter or a cookie's name, and each went up to a thread with no budget. A larger filter cannot help much: 0.4% match a real claim's 31 bits.

A plain budget would starve real phones, which look the same. It would also slow a rescue with no flood. Two observations avoid both:

1. For each fake that passes the filter, 50 fail it, and real phones never do. So the failures measure the flood, and nothing is limited until they pass 250,000 a second. A budget that successful lookups refund would do the same, but needs the control thread to keep up.
2. A phone sends again. In a flood a flow passes when it comes back in a later tenth of a second, so one flow takes ten lookups a second at most.

By `experiments/ack_flood.cpp`, in simulated time:

| Fakes a second | To the threads a second, before | After | After, if each fake is sent twice |
| --- | --- | --- | --- |
| 200,000 | 4,800 | 4,900 | 4,900 |
| 1 M | 20,000 | 5,900 | 14,000 |
| 10 M | 193,000 | 6,000 | 47,000 |

A thread forwards about 180,000 packets a second and makes 65,000 lookups, so the first column's last row was more than one could take. That is inferred: no real process was flooded at these tables.

**The cost** is 1 MB, and a retransmission for a phone that needs a lookup in a flood. At 10 M a second, 90% have theirs by the second try, since the flood overwrites a tenth of the marks in 300 ms; 68% if it repeats itself.
A bare keepalive comes again only after seconds, when its mark may be gone.
