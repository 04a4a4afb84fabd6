# The gate reads the kernel's socket, and keeps no copy

The code that lost is commit 5bf14ee: `src/gate`, `src/packet/{loan,shortcut,position}.hpp` and `src/daemon/gate`.

## The problem, and how we knew

0.3.0's gate recorded every segment that its kernel sent, and judged phones' packets by that record. The record was a second TCP: five
phases, thirteen flags, a state file, probes to relearn it, revival of handshakes that the kernel had forgotten, and loans of it to a fast path.

Each round of checking found the two copies disagreeing in a new way. The last independent check of 0.3.0 passed 5 trials of 12
([independent-check.md](independent-check.md)): 42 connections were accepted by two servers and 905 handshakes were lost. A million simulation seeds
still gave a new fault about once in 100,000. A fake SYN made a record and evicted a real one, so in a flood a bare Linux server did better than
one behind a gate. Every fix added a flag. That is the sign that the mechanism is wrong.

[ask-the-kernel.md](ask-the-kernel.md) had rejected asking the kernel, because sock_diag costs microseconds and gives no sequence numbers. The wrong
guess was that sock_diag is the only way to ask. A traffic-control program can look the socket up and read its fields, and since Linux 6.9 it
can make one from a cookie of its own (`bpf_sk_assign_tcp_reqsk`).

## Both designs

Same lab, same inputs, on a busy 32-core virtual machine with Linux 7.3.

| Input | The copy (0.3.0) | The kernel's socket |
| --- | --- | --- |
| 100 phones whose ACK is lost in a small flood, while the gate loses its disk | 100 hang | 0 |
| 100 phones that are silent for 20 s of a flood of 400,000 SYNs | 100 hang | 0 |
| 50 phones without timestamps whose repeated SYN reaches a second backend, in a flood | 16 accepted twice | 0 |
| 50 phones that speak 90 s after an abort whose RST was lost | 50 never told | 0 |
| A backend's `/run` fills up | 14 crashes, 32 of 32 connections silent | none, 0 of 28 |
| Phones behind a second link | 20 of 20 silent | 0 |
| `small-fleet-flood.toml` | 15 broken, at three quarters of its size | 0, at full size |
| Packets sent to a fake SYN's address, at 2,000 a second; at 30,000 | 6.69; 1.81 | 1.03; 1.00 |
| Cores of the gate's process in a flood of 30,000 SYNs a second; in the 10 s after it | 0.98; 0.094 | 0.018; 0.006 |
| Its memory before and after that flood | 12 and 37 MB | 13 and 17 MB |

The last three rows are by `experiments/flood_cost.py`. The process's cores leave out the BPF programs, which now do the work.

## What is remembered, and why that is not a copy

| Memory | Written | If it is lost |
| --- | --- | --- |
| The SYN cache, a word for each unfinished handshake | at the SYN | The cookie alone opens the connection ([cookie.md](cookie.md)) |
| A grave, 32 bytes for each socket that is ending | from the socket's own fields, as it ends | The phone is reset by the slower way of [resetting-phones.md](resetting-phones.md) |
| The claims, a hash for each connection, in the process | from notices, and corrected by a census | The next census rebuilds them |

None of them is consulted while a socket is open, so none can disagree with it.

## Windows

The prototype that showed this could work let a packet's numbers be 2^25 behind and its ACK 2^22 behind. A carrier NAT reuses 5-tuples, so a stale
socket on one backend is asked about a live connection on another, and those windows would say "mine" to one stranger in 2^17 (calculated). The socket knows
better: the phone can retransmit no more than it has sent, nor more than the receive buffer, and an old ACK is worth nothing beyond 64 KiB. That gives 2^-30
with Linux's default buffers, and far less for a young connection.

## What it cost

- Backends need Linux 6.9, and the programs a GPL-compatible licence.
- A listener with Multipath TCP is refused by the kernel's function.
- Without timestamps the kernel cannot be told the handshake's round trip, so such a connection's first loss is repaired after 1 s (a tail-loss probe) and not
  0.2 s. The cache knows the time, but only a cgroup program could set it ([gate-wiring.md](gate-wiring.md)).
- A stamped connection needs its gate's filters for life, so taking a gate away needs a drain.

## Mistakes on the way

- The steps are global functions so that the verifier checks each once. Linux 7.3 then loaded a chain of calls that needed 528 bytes of stack, and 6.12 refused it.
  `make test` now adds the frames up.
- One empty listing of the sockets was taken as final for a drain. A listing that spans several netlink messages can skip a socket, so it takes two.
- A TIME_WAIT under `tcp_rfc1337=1` was ended by a SYN with a FIN, which the listener ignores. Conntrack calls that packet invalid, so behind an ordinary
  firewall the new connection waited a minute. It is now a plain SYN and then a RST.
- A review found the one way to reset a live connection. A stale segment of a fast upload is too far behind to fit its own socket, so every gate said no and it passed for an orphan. But its ACK was current, and
  a RST takes its number from that. What vetoes a reset must be the ACK alone: any socket that sent that number.
- A lost notice left a connection unclaimed until the next census, up to five minutes away. The simulation found it at seed 1,495; a loss now hurries the census.
