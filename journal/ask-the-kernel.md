# The gate asks its kernel, and keeps no timers

> This is about the gate of 0.3.0, whose code is at commit 5bf14ee. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

A gate's record of a connection must last exactly as long as the socket. If it ends early, the phone's packets are bounced
for ever. If it never ends, claims grow and a drain never finishes. Packets alone do not say: a socket can time out without
a FIN or RST, and a phone can be silent for hours.

A gate must also start under sockets that it has never seen, and the kernel's socket list has no sequence numbers.

## Ending records

| Option | Cost | Why not |
| --- | --- | --- |
| An idle timer | nothing | any value breaks a phone that is silent for longer |
| Dump all sockets now and then | 137-142 ms for 5,000 | it walks the kernel's whole hash table, which other namespaces had filled; packets wait meanwhile |
| Ask about one socket at a time | 5.0-5.2 µs each, 26 ms for 5,000 | chosen |

The figures are five rounds of `experiments/ask_the_kernel.cpp`, which is at commit 5bf14ee with the gate that it drives, on a machine that was
running other fleets. On an idle one the dump would be far quicker. What decides is that single questions can be spread
out: a sweep asks 128 at most between batches of packets, and skips any connection that has spoken since the last sweep.

The same question answered three more needs that we had expected to take separate mechanisms:

- **Is the server listening?** With no exact match, the kernel names the listener.
- **Did the kernel take the handshake's ACK?** With SYN cookies, a second segment that arrives first draws a fatal RST. Our
  first design held back such RSTs and tracked contiguous data to guess. Asking is exact, and happens only for that segment.
- **Is this SYN-ACK stale, or has the 5-tuple been reused?**

One trap: destroying a socket by its 5-tuple alone would destroy the *listener* if the socket had just closed. The request
names the socket by its cookie.

## Starting under live sockets

| Option | Why not |
| --- | --- |
| Wait for the server to send | an idle connection's server never does, and the phone's next packet is bounced |
| Trust the 5-tuple until numbers are known | it lets in a reused tuple's packets, which is the reset that the gate exists to prevent |
| `TCP_REPAIR` | needs the server's descriptors |
| An ACK with a random sequence number | draws the numbers, but by chance may be in the window and be believed |
| A SYN | draws them, but opens a handshake if the socket has just gone |
| A SYN-ACK | chosen: it changes no socket in any state, and an open one answers with both numbers |

Every socket is probed at every start, even with a state file, because an old file looks as valid as a current one. The
answer is not passed on to the phone.

We first took any segment from the kernel as the answer. The simulation showed that a retransmission or keepalive stands
behind what the phone has seen, so the phone's ACKs never fitted. Then the independent check found that a flood's
handshakes were counted as connections after a restart, and held a drain open. Both have tests now.
