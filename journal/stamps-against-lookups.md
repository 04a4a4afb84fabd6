# Stamps against lookups alone

## The question

Lookups keep every promise by themselves. Stamps rewrite a TCP option in every segment, so they have to earn their place. We
ran the same scenarios both ways; `docs/stamps.md` at commit 5bf14ee has the tables, and
[full-copy.md](full-copy.md) the third option.

## What stamps buy

**Questions.** In a deploy with skewed tables and a rehash, 36,240 connections moved, and the fleet made 1 lookup with stamps
and 98,166 without. With phones that send bare keepalives, or no timestamps, stamps saved 60% to 78% of the lookups.

A moved connection is not the main source. Without stamps each new connection costs a lookup too, since only a gate's word
makes a tracking entry. In `balancer-loss` most of the lookups that remain are probably the retransmissions of a crashed
backend's phones, which ask again each time; we did not count them apart.

**A little memory and CPU at the balancers:** 3 to 8 MB less, and 5% to 21% less CPU, at 5,000 connections a balancer. The CPU
figures are near the noise, because the socket engine's cost is the kernel's. The real gain is in XDP, where a stamped packet
touches no table ([performance](../docs/performance.md)).

## What they do not buy

**A shorter wait.** We expected moved connections to wait visibly less. They do not: a lookup takes one round trip inside
the data centre, whereas a crash costs 300 ms of missed hellos and then the phone's retransmission timer.

Our first comparison said that stamps were much worse: a median wait of 729 ms against 20 ms after a crash, and worse in the
two other scenarios too. Those runs followed one another on cores that other work came and went on. Run side by side, so
that both met the same noise, the medians were 5 and 7 ms, and in an earlier pair 4 and 4. Only runs made side by side are
published for waits.

## What they cost

Nothing that we could measure. The gates' CPU differed by +2%, 0% and -9%. Latency and throughput at 100 ms overlapped with
and without loss, although the kernel gets no echo to time round trips by:

| Range of three rounds | Stamps on | Stamps off |
| --- | --- | --- |
| CUBIC, no loss, Mbit/s | 105-136 | 88-132 |
| BBR, no loss | 87-137 | 99-144 |
| CUBIC, 3% loss | 0.8-0.9 | 0.9-1.0 |
| BBR, 3% loss | 56-71 | 32-61 |
| p99 of a message at 3% loss, ms | 445-450 | 445-446 |

The downloads without loss lasted 8 s each on a busy machine, so they would hide a difference of a third.

## The choice

Stamps are on by default. They take the lookup, and the tracking table behind it, off the path of most connections at no
measured cost. The risk that is left is a phone's TCP that we have not tested, and `hover stamps off` covers that.
