# Stamps that BSD's firewall lets through

## The problem

With `reassemble tcp`, pf drops a segment whose timestamp is more than 33,000 past the last that it saw, plus 1,100 for each second since (`pf_normalize_tcp_stateful`).
A SYN-ACK's stamp had a count of 192 to 255 and a socket's began at 0, which is a jump of 2^30. Such clients connected, and heard nothing.

## What cannot be had

If small steps went on for ever, one value in 33,000 would be a stamp of each backend. Today it is one in 2^24, and that is what keeps rewritten timestamps from straying. So the small steps must run out.

## Options

The first three were rejected on paper.

| Option | Verdict |
| --- | --- |
| A new layout, with the count in the low bits | Balancers must read both for the life of the old connections, so a foreign timestamp passes at least twice as often. A plain clock would pass 256 times running, and healing needs the top bits |
| Keep the layout, and start the SYN-ACK one count before the socket | A count is 16,384, so three lost copies are already too far. The connection would then stall for about 200 s (calculated) |
| Never step | TCP could not undo a needless timeout |
| **Keep the layout, and count stalls** | Linux counts runs of timeouts too (`total_rto_recoveries`). However many copies are lost, the next is one step ahead |

A SYN-ACK has count 0. A socket has 1, plus its first 46 stalls, plus one for each 2 GiB. No balancer changes, and nor do the odds.
The socket's clock carries a second mark, and a splice goes by the count of its first stamp. A gate of 0.6.1 knows neither, so the rule begins when the upgrade is finished.

## What it costs

- The SYN-ACK's stamp no longer names the boot. Its six bits had helped against double reads, which [new tables](new-tables.md) now prevent.
- An echo tells an original from a copy, but not one copy from another. TCP needs only the first.
- After 46 stalls, a timeout is undone only if its ACK comes within three quarters of a round trip.
- A socket that a gate did not open passes for a stamped one once in 2^21, where it was 2^22.

A stamp that [heals](../stamps-that-heal.md) now moves to the very count that the client echoes, and not by a quarter of the clock. So a moved socket, whose counters start again, stays within pf's rule.

## What is left

Behind pf, a connection stalls for good once its count passes 63. That takes 126 GiB from the server, or 34 GiB after 46 stalls. PAWS needs those steps, and wrong bytes are worse than a stall.

pf itself was not run. The lab's light clients and half of the simulation's apply its rule (`lab/traffic/pf.hpp`).
