# Why a lost zone's phones stayed offline

## The problem

In [two runs of 100 million connections](hundred-million.md), a fifth of a lost zone's phones came back at only 80,000 a second, and live phones waited behind them. Those were the phones whose packets a balancer must show to an heir.

## Finding it

`hover-lab bench-scale --roles zone --balancers 96 --connections 100000000` runs one real balancer among 1,800 puppets, with all of the zone's phones speaking and half of them unstamped. It showed the same wall on four cores.

**Both of our guesses were wrong.** Neither live gates' outlines nor the best-effort budget was the main cause. A tick that took in the redials' claims lasted longer than its 10 ms interval, so the next was always due at once.
Between two ticks the balancer then served only 128 referred packets and 128 datagrams of changes. That also explains the change that took 45 s.

## The changes

- After a long tick, waiting work gets its share of the thread (`tick_clock.hpp`), and claims make way for orphans as they do for live phones.
- A packet that only lost backends speak for has its own queue, room and timers from the start.
- Heirs take turns, so that many segments share a datagram.

| One run each | Before | After |
| --- | --- | --- |
| Live phones' wait, p99.9 | 37 s, and 53% were never served | 77 ms |
| Orphans never shown to an heir | 52% | 0.06% |
| Slowest change | 1.0 s | 0.15 s |

The changes were measured only together. Some orphans pass for a handshake's last ACK until that gate has said no. They are now referred too, which was not measured.

A model tester had 200 live phones reuse a dead backend's ports and first numbers, through a forced removal and rehashes. In three runs none was reset, though no queue was ever full.
Then 40 million real connections [came back in 37 s](hundred-million.md#after-the-balancers-fix).

Lookups themselves are no faster than [before](lookup-speed.md).
