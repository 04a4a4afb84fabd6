# Stamps that can start on a live connection

> This is about the gate of 0.3.0, whose code is at commit 5bf14ee. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

A stamp rounds the timestamp down by up to 16.4 s. Begun on a live connection, that sends the phone a timestamp older than
its last, and it drops every segment until the clock catches up. The plan was therefore to stamp only connections that the
gate saw open.

That leaves connections with real timestamps in a fleet that trusts stamps: all those of a gate that lost its state, and
all those opened while stamps were off. Each real timestamp names a member by chance, 11% of the time at 1,800 backends.
Claims can warn balancers of them, but claims go when the host crashes and restarts, and the phones do not. One such crash
would send about 550 of its 5,000 phones' packets to other hosts (calculated), against the third promise.

## Options

| Option | Outcome |
| --- | --- |
| Stamp only from the handshake | the leak above |
| Keep a crashed gate's warnings for half an hour | a timer, and a balancer that starts later never has them |
| Resume stamping when an echo decodes to our id | races with segments already sent, and does nothing for connections that were never stamped |
| Round up, always | starting is safe, but stopping now goes backwards |
| Never go backwards | chosen |

None of the losers was built; each fails on reasoning alone.

## The rule

The gate keeps the last timestamp that the phone saw. It sends the rounded-down value unless that is older, and then the
next stamp at or after the last. With stamps off it sends the real clock unless that is older. So there is no mode to
remember: starting, stopping and a change of id are one case, and each settles back within 16.4 s. A gate with no state
assumes the most that an earlier one could have sent, the next stamp after the real clock.

Two details close the rest of the gap. A gate without state lets nothing out until a poll has told it its id, and it keeps
its probes' answers to itself, so an idle phone goes on echoing the stamp that it has.

`tests/unit/balancer_stamp_test.cpp` holds the rule, and `tests/system/test_stamp_packets.py` switches stamps under live
Linux connections.

## Overriding a chance match

The first design set an override bit at a balancer when a bounce led to a lookup. Each balancer would have paid its own
bounce, and the bit had no end. Marking the *claim* tells every balancer within a poll, and ends with the connection. The
marks are summarised in a 32 KiB bitmap of buckets, so that other stamped packets still touch nothing outside the cache.

## What it cost

Migration found the limit: while packets can still reach a server around its gate, an echo arrives unrestored and the kernel
refuses the handshake. [migration.md](migration.md) has that story.
