# A lost handshake ACK that slowed a connection for ten seconds

> This is about the gate of 0.3.0, whose code is at commit 5bf14ee. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## How we knew

Running every scenario small, with both engines and stamps on and off, `lossy-full-size` failed in both of its runs with stamps
off: three connections in all waited 12 to 16 s for an answer, with no loss during the wait to excuse it. The machine was busy,
and two repeats on a quieter one passed, so it would have been easy to blame the load.

The records showed one pattern. In all three, `loss` had taken the handshake's ACK more than once, and the server accepted
3.5 to 6.5 s after its first SYN-ACK. Linux times that whole stretch as one round trip, from the timestamp's echo. It then
retransmits after three times that, and BBR paces by it. We did not capture the packets, so which of the two cost the ten
seconds is not known.

## Options

| Option | Why not |
| --- | --- |
| Call it TCP's own behaviour, and excuse it | it is, but the phone waits all the same, and the gate can prevent it |
| Restore the echo to the latest SYN-ACK's | stamps already do; it halves the error and no more |
| Zero the echo of a handshake that took over a second | chosen: the kernel then takes no sample, as Karn's rule has it |

A SYN cookie keeps its options in the echo, so the gate does this only when the kernel has a socket for the handshake.

With an ACK held back for 2.5 s, the server's round-trip estimate was 1,290 ms before the change, and is now under the test's
limit (`tests/system/test_tcp_traps.py`). The scenario's later runs pass, but so did those two repeats, so they prove less.

## A fault in the lab too

One of the three waits began with a packet that the lab itself had dropped, which should have excused it. The router dated the
loss from the start of its turn, some microseconds before the phone had sent the packet. It now reads the clock.
