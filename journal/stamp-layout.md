# A stamp that keeps loss recovery, and can be told from chance

## The problem

0.3.0 rounded the server's clock down to a value that named the backend, and zeroed every echo ([stamp-rounding.md](stamp-rounding.md)). Two things were wrong with that.
With no echo the kernel can neither undo a needless timeout nor reset its backoff. And every timestamp named some backend, so balancers needed a claim for each connection whose timestamps were
not stamps, and a packet strayed whenever that claim was late.

| At 100 ms | No stamp | 0.3.0 | Now |
| --- | --- | --- | --- |
| The fifth push in a row that loses two copies | 0.7 s | 5.6 s | 0.6 s |
| 2 MB after a needless timeout | 0.87 s | 5.5 s | 0.87 s |

## The layout

The stamp is no clock at all. It counts the socket's timeouts, which is all that the kernel needs an echo to tell apart, and `src/packet/gate/tcp/echo.hpp` turns it back into a time.

| Count | Check | A foreign value names one of 1,800 members | Steps that a phone may miss |
| --- | --- | --- | --- |
| 10 bits | 8 bits | 1 in 2,300 | 511 |
| **8 bits** | **10 bits** | 1 in 9,300 | 127 |

Linux gives up after 15 timeouts, so 127 is ample, and the two bits are worth more as a check. The prototype also kept a clock in the SYN-ACK's count, to time the first round trip; the SYN cache does that, so those
values now name the boot.

The check is the flow's hash *minus* the low bits. If it depended on the flow alone, a plain clock would pass it for 17 minutes on end. With a *plus*, two values in a row pass when the carry reaches the check's own bits. With a
minus they never do, so taking 1 off a plain timestamp always makes it fail, and still never sends time backwards. That closes the window for every timestamp that a gate lets out, and the foreign claims could go.

## Marking the socket's rule

A socket must keep its rule for life: changing it sends the phone's PAWS clock backwards about half the time. The options, none of which was built but the last:

| Mark | Why not |
| --- | --- |
| A special `tsoffset`, give or take the moment between two readings of the clock | Linux picks other sockets' offsets at random. A margin of 4 s mistakes one in 2^20, which is 9 of Kestrel's connections at the upgrade. A margin of 64 ms is within a virtual machine's stalls |
| Socket storage | It can be written only once the socket exists, so something must still recognise the socket at its first segment. And it goes with the map |
| Recomputing the cookie from `snd_una - bytes_acked` | Two fields that change separately, read with no lock |
| **A clock in microseconds, with an offset near zero** | |

The function that makes the socket lets us choose a microsecond clock. Linux uses one only on routes that ask for it, and the phone never sees a stamped socket's clock anyway. It is exact, needs no memory, and gives the kernel finer
samples.

Its danger is that a microsecond clock goes round in 71 minutes, so one segment that leaves unstamped has an even chance of making the phone refuse all later ones. [gate-wiring.md](gate-wiring.md) has the two layers against that.

Sockets that 0.3.0 stamped need no rule of their own. Their phones have seen at most the real clock, so the real clock is safe to send, and they are carried by lookups like any other.

`hover stamps` may be switched between a SYN-ACK and its ACK. A bit in the cookie could say which rule was promised, but none is spare. Instead both rules start just after the same SYN-ACK value, so either can follow it.
