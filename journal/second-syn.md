# Whether a splice plays its SYN twice

## The problem

A [splice](who-makes-the-socket.md) plays a handshake to the kernel in microseconds, and the kernel takes that for the phone's round trip. 0.5.0 played the SYN twice, since Linux times no SYN-ACK that it has repeated.
But a firewall's limit on SYNs counted both. Under a limit of 10, [3 of 8 phones connected and then hung or were reset](bugs/syn_limit_counts_twice.md).

Linux skips the sample only if a second bare SYN reaches TCP, if its own timer of 1 s repeats the answer, or if it answered with a cookie (`tcp_synack_rtt_meas` and `tcp_check_req`, read in 6.12). Every SYN passes the firewall first.
So a gate cannot have both the right count and no sample, and the question was what the false sample costs. Nobody had measured that.

## What the false sample costs

`experiments/spliced_transfers.py` times a download on a new connection, in seconds. Two runs, on Linux 7.3 and a busy machine:

| Round trip, size | CUBIC, two SYNs | CUBIC, one | BBR, two SYNs | BBR, one |
| --- | --- | --- | --- | --- |
| 100 ms, 5 kB | 0.1, 0.1 | 0.1, 0.1 | 0.1, 0.1 | 0.1, 0.1 |
| 400 ms, 5 kB | 0.2, 0.2 | 0.2, 0.2 | 0.2, 0.2 | 0.3, 0.2 |
| 400 ms, 200 kB | 1.9, 2.3 | 1.9, 1.9 | 2.0, 2.1 | 1.5, 1.6 |
| 100 ms, 1 MB | 1.0, 0.8 | 1.7, 0.7 | 0.9, 1.3 | 1.3, 1.1 |
| 100 ms, 8 MB | 4.3, 5.7 | 4.2, 6.5 | 3.3, 3.9 | **12.9, 15.5** |

With one SYN, a download repeated at most two segments. BBR sizes its window by the least round trip of the last 10 s, so only a download that outgrows that window in that time is slowed.
TCP's allowance for reordering also goes by the least round trip, for five minutes, so a path that reorders will see more needless repeats. That cost is [the larger one](#reading-the-rules).

We had guessed that BBR would crawl from the first byte. The first trial stopped at 1 MB and showed no cost at all, which was as wrong.

## Options

| Option | Result |
| --- | --- |
| Two SYNs, until the firewall refuses a second one | Built: `experiments/adaptive-syn.patch`, which is the commit "Play a splice's SYN once when the firewall counts them". After one refusal a limit of 8 admitted 8. But the first burst was still halved, so all three cases of the test still failed |
| Two SYNs only for BBR | It leaves the wrong answer on those hosts, and CUBIC slow on a path that reorders |
| Send the second SYN from a probe's address, tied to the phone's half-open socket | A limit that comes after the rule for established connections would begin to count it |
| Hold the last ACK for the phone's real round trip | Every first message waits that long again |
| Have the second SYN arrive in a private namespace, which has no firewall | Not built. The kernel refuses to tie a packet to another namespace's socket, and the gate's unit may make no namespace |
| Give the second SYN a FIN too, which TCP ignores | Not built. Conntrack calls it invalid, and most limits still match it |
| One SYN wherever netfilter could count it, and a switch for two | Built first. The count is right, but every host with a firewall or Docker was slower than on 0.5.0 |
| **Two SYNs, unless the second could reach a limit in the firewall's rules** | The count is right, and only such hosts pay |

## Reading the rules

Behind a stateful firewall with no limit, at a round trip of 100 ms. Seconds and repeated segments, for two downloads each:

| | 0.5.0 | One SYN | By the rules |
| --- | --- | --- | --- |
| BBR, 8 MB | 1.8/383, 1.1/1 | 13.2/0, 12.9/0 | 1.1/1, 1.1/1 |
| CUBIC, 2 MB, one segment in 50 late by 8 ms | 1.1/2, 0.9/2 | 17.2/244, 16.5/204 | 0.9/2, 0.9/2 |

Ten times a second the gate asks nftables whether its rules have changed, and if so lists them (`src/os/net/firewall_watch.cpp`). That covers `iptables-nft`. To conntrack the second SYN belongs to an established connection,
so the walk ends at the rule that accepts those. A limit for another protocol or port, or on logging alone, does not count.

A refused phone is a broken connection, and a slow download is not. So every doubt means one SYN: tables of `iptables-legacy`, a queue to user space, or any limit at all if the SYN meets a verdict map or a rule that stops tracking.
The gate looks into a set or map only if it is one of states, as in `ct state { established, related } accept`, which ends the walk. For a tenth of a second after a limit is added, it can still count a phone twice. With over 500 rules that [takes longer](bugs/firewall_is_misread.md): ten seconds for 50,000.

Only root may list the tables of `iptables-legacy`, so the packaged gate first assumed some wherever the kernel could have them. That was every firewall on a kernel with them built in. Giving the unit a capability to read any file
would have mended it. Instead the programs look at the hooks that the SYN will pass: one that carries rules, and is neither nftables' nor NAT's, means one SYN. That needs no rights and is never out of date.
