# Who makes the socket

A gate answers SYNs itself, and in 0.4.0 had the kernel make the socket from the last ACK (`bpf_sk_assign_tcp_reqsk`). Model testers found a dozen ordinary hosts on which that fails.

## The cause

The request socket travels with the ACK from the gate's filter to TCP, and two things take it off on the way. Both were read in the kernel's source.

- `nf_nat_ipv4_local_in` and its IPv6 twin orphan a tracked packet whose socket has another port than its conntrack entry. The request has no ports yet. Any NAT chain is enough.
- A packet socket for IP makes the frame shared, so `ip_rcv` clones it, and a clone has no socket. Recent kernels keep unbound ones in a list for each namespace, which every device's frames pass.

The bare listener then resets the phone. The other faults come of the kernel never making a handshake. A firewall was shown a forged one, whose fate the gate ignored. Listeners' and firewalls' segment sizes were never asked, and the kernel refuses a request with a small one.

## Options

Only the last was built. The others were ruled out by reading.

| Option | What it would cure | Why not |
| --- | --- | --- |
| An untracked opening segment | NAT | It needs a rule of the gate's in the operator's firewall, and a stateful firewall drops it |
| A device of the gate's own | Bound packet sockets | Not unbound ones, and firewalls match on the device |
| The kernel answers SYNs on such hosts | All | Its handshakes last 63 s, or 2 minutes in a flood, against the promised 35. Its numbers name no backend, and nothing records them as spent. Every host with conntrack would have weaker promises, and a second set of handshake rules |
| A TIME_WAIT made by `TCP_REPAIR`, so that the kernel picks the cookie as its number | All, with no translation | Every connection would wait for the gate's process, and a firewall would see the forgery |
| Splice on every host | All, by one way | Hosts that worked would pay for it, and their sockets would stop being the only record |
| **Splice wherever something is in the way** | All | |

## The splice

The phone's handshake stays as it is, so cookies, floods and drains keep their rules. When `judge` says to open, the gate reads from the kernel, for that packet, whether there is a netfilter hook, a packet socket for IP, a `TCP_MAXSEG`,
a small segment size, or a sysctl that now forbids the cookie's options. If so it sends the kernel the phone's SYN, takes the SYN-ACK as it leaves, and sends the last ACK. The host sees an ordinary handshake, and can refuse it.

From then on the gate translates the server's sequence numbers: in segments, ACKs, SACK blocks and ICMP errors. It does the same for the window's scale and an unstamped clock. The offsets are in the socket's own storage, and in a table of 65,536 flows for the handshake and TIME_WAIT.
Each view of a socket is put into the phone's numbers as it is read, so no other logic knows of splices. The simulation does not model them. Every `GateCase` runs on the real kernel both ways.

## What went wrong on the way

- The kernel would time the gate's handshake as the round trip, about 20 µs, and BBR would pace by it. So the SYN goes twice, and Karn's rule discards the sample.
- A second core took the first's half-open socket for a remnant, and reset it. Then, with reused ports, two cores ending one TIME_WAIT left conntrack and TCP with different handshakes: 1 hang in about 7,000 calls, and twice a reset.
  A repeat of the SYN before the RST only made it rarer. The turn to open is now taken before a remnant is touched, and six runs of about 7,000 calls showed nothing.
- A SYN proxy's first ACK left with the socket's clock, ahead of the stamps, so phones refused all that followed. Linux also refuses the proxy's own ACK for its echo, so the gate sends another.
- On Linux 6.18.44 no IPv6 phone got past nftables' SYN proxy. That kernel checks the segment's checksum as if it were IPv4's, unless the device has vouched for it: with no gate, 2 of 2 IPv6 calls over a veth pair passed with checksum offload, and 0 of 2 without. The gate now vouches for the segments that it makes itself. A phone's own segments are still checked by the kernel.
- On Debian's kernel every connection was spliced, with no firewall. AppArmor has a hook after routing in each namespace. A lone hook there that carries no rules is now passed over.

## Cost

`hover-lab bench --only backend`, five rounds on a busy machine, with a build that always splices and no firewall:

| | Plain Linux | Opened from the ACK | Spliced |
| --- | --- | --- | --- |
| A short connection, µs of one core | 47 | 72 | 109 |
| A fake SYN | 4.8 | 4.4 | 4.4 |

Every packet of an unspliced socket costs one more lookup in a hash table, which was not measured apart. The tables take about 9 MB.

## What remains

- A phone that the firewall bans has connected by then, as behind any SYN proxy. It is reset if the rule rejects with a RST, and otherwise hears nothing. A stateless limit on SYNs counted each phone twice, [until 0.6.0](second-syn.md).
- A spliced socket has no round trip until its first bytes are acknowledged, so a first reply that is lost is repeated after 1 s.
- A spliced socket needs the gate's maps, which go with the last of its filters. A segment that leaves round the gate has the host's numbers. A phone discards it unless they fall in its window, which for 64 KiB is one connection in 65,536.
- A small segment size is remembered for 16,384 flows. A flood of such SYNs can push a phone's out, and it then gets the least that a cookie holds.
- A hook that appears in the microseconds between the reading and the ACK loses that socket. The listener's RST is held back, and the phone's next segment is spliced.
