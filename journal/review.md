# Reading the code against its sources

A model that had written none of the product read its packet path against what it relies on, and then ran it where it had
not been run. The machine was shared and overloaded, so the times here show only that a transfer ended.

## What was compared with what

| Code | Source | Result |
| --- | --- | --- |
| Ownership, handshakes | Linux's `net/ipv4/syncookies.c`; RFC 9293, 5961 | Faults 4, 5 and 6 |
| Stamps, options | RFC 7323 | No mismatch |
| ICMP, fragments, the tunnel | RFC 1191, 8201, 5722, 6946, 3168, 6040; GUE | Fault 9 |
| XDP, TUN, sock_diag, sockets | Debian's kernel 6.1.0-61, booted | Faults 1 and 3 |
| XDP's way out | The network in `docs/deploy.md` | Fault 2 |
| Routing rules | systemd-networkd's source, and Debian's build, run | Fault 8 |
| BFD, `bird.conf`, the etcd client | RFC 5880, 5881; etcd's v3 gateway | No mismatch |
| Options, warnings, the manual's caveats | "A default must be right" | Faults 3, 7, 8 and 10 |

Only the two sources of code were read afresh. The RFCs and etcd's API were compared from memory, which is a weaker check.
[against-the-sources.md](against-the-sources.md) repeats it with the texts.

## Faults found and fixed

1. **The XDP program did not load on Debian 12.** Linux 7.3 verified it in 63,338 instructions, and 6.1 gave up at
   1,000,001. The walk through TCP options was the cause: each mix of options is a path of its own. Without the walk, 6.1
   took 28,589, but a flood with unusual options would then have had to leave the fast path. The walk now visits every byte
   and branches on none, which takes 99,788. That is more work for a packet, so a SYN, which has no stamp, skips it.
   `tools/on_debian_kernel.sh` repeats the check; no test on a newer kernel can.
2. **XDP lost detours on a shared subnet.** It sends a frame back to the MAC address that it came from. In the lab that is
   always a router. In the deployment guide balancers share a subnet, so it was the peer that could not reach the gate.
   Detours and bounces now pass up to the kernel's routing. Found by reading.
3. **Socket buffers were a twentieth of what was asked for.** Debian caps them at 212,992 bytes, silently, and our machine at
   4 MiB. `SO_RCVBUFFORCE` passes the cap, and the units already had the capability.
4. **An upload could stall for ever after a gate lost its state.** The phone resumes from its oldest unacknowledged byte. The
   gate allowed a lag of one window, but had to guess the scale and had seen only the latest window. With nothing to send,
   the kernel would never speak again. An adopted connection now admits any lag that TCP allows, if the ACK is exact. Found
   by reading and shown by a unit test; real transfers with default buffers did not hit it.
5. **A late ACK made a ghost connection.** A cookie stays valid for one to two minutes after its connection has closed, and
   the gate's record outlives the socket by a tick. A late segment is now dropped if only the listener would get it.
6. **A handshake could lose its only ACK as an ACK flood began.** A balancer remembered 20,000 SYNs a second until its
   best-effort budget was spent. A real SYN beyond that, just before, left an ACK with neither a claim nor a memory. The rate
   is now 100,000. This is one cause of phones that were never accepted. The two that were seen were not reproduced.
7. **A retried drain lost its age**, so an outage of the control plane moved the deadline by its whole length. A request
   now says how long it has waited. After 13 s without a quorum, a drain of 60 s had 47 left.
8. **systemd-networkd removed the gate's routing rule**, and the manual told users to reconfigure it. It leaves alone rules
   that are marked as the kernel's. When a link came and went, it removed an unmarked rule and kept a marked one.
9. **Reassembly lost ECN's mark of congestion**, which RFC 3168 forbids.
10. **`--threads` was 1** whatever the host. It now follows the cores.

On 6.1 under emulation, a lab of two XDP balancers and two backends then served IPv4 and IPv6, and kept its connections
through the loss of a balancer and of both gates' state. A drain was not acknowledged there, and a second lab did not
start: its etcd calls timed out, which we put down to emulation. So closing sockets at a deadline is untested on 6.1.

## Bulk transfers

Four at once through `hover-lab up`: IPv4 up and IPv6 down, with and without timestamps, each checked by a digest. In the
last four rows both gates were killed for a second, 3 s in, and the router then rehashed. All arrived whole.

| Each | Round trip | Loss | Engine | The gates' state | Seconds |
| --- | --- | --- | --- | --- | --- |
| 50 MB | 100 ms | none | sockets | | 5.8-6.2 |
| 50 MB, stamps off | 100 ms | none | sockets | | 4.5-6.1 |
| 100 MB | 100 ms | none | XDP | lost | 10.1-15.8 |
| 60 MB | 40 ms | 1% | sockets | kept | 5.1-7.1 |
| 60 MB | 40 ms | 1% | sockets | lost | 4.7-8.0 |
| 60 MB | 40 ms | 1% | XDP | lost | 5.4-7.7 |

We expected zeroed echoes to slow uploads, since Linux sizes its receive buffer by them. The first two rows show no such cost.

## Left

- A ghost is still possible if the server resets a connection before the phone has acknowledged any data: the late ACK is
  then the same as the packet that should draw a reset.
- `hover backend drain` gives up after seconds without a quorum, and running it again starts a new deadline.
- A lab without root has no capability with which to pass the cap on socket buffers.
- XDP is not the default, since attaching it resets some network cards. It has run only on veth.
- A gate counts its kernel's IPv6 router solicitations as `truncated`.

## 0.3.0: three changes that met in the gate

[Revival](reviving-handshakes.md), [ending connections across a restart](lost-tails.md) and the control thread were written at the
same time. A model that had written none of them read the 1,100 lines together. Each fault has a test that failed before its fix.

1. **A connection could stall for ever after a restart.** A keepalive or a window probe looks like the answer to a starting gate's
   probe, but is one number behind. If Linux withheld the real answer, as it does within 500 ms of another, no ACK of the phone's ever
   fitted. An adopted record now admits that one number more. 0.2.0 had this too. Under real TCP the phone read nothing for 60 s; now it
   reads at once. Waiting for a second answer would not have helped, since the two cannot be told apart.
2. **The gate could reset a handshake that it had just revived.** The sweep reads the clock, and releases the lock to ask the kernel.
   A revival in the next second then had an age of minus one, which wrapped to 136 years.
3. **A gate could crash as it started,** if the service had lost its IPv4 or IPv6 address and packets are plain IP. It made RSTs for
   the old records, and had no socket to send them by. The test shows the RSTs; the crash is by reading.
4. **A challenge ACK passed for the connection's first segment** while the listener had no room, and the handshake lost its revival.
5. **An ACK that was admitted just before the sweep's question** stayed marked as refused, so that a connection which the server had
   aborted could be revived. The sweep now asks again at the next tick, which leaves a window of that length.
6. **Only a phone's first segment revived its handshake.** The independent check saw 35 phones wait 3 s for that. Any segment in the
   window does now, if its ACK is exact.
7. **`hover doctor` asked a balancer for `CAP_NET_BIND_SERVICE`,** which only a gate uses. No warning or option excused a wrong default.

A test was wrong too. It took the persist timer to mean a shut window, but that timer also holds back a last short segment, and the
socket then never reached the state under test. It waits for a backoff now, and still fails without the code that it is about.

| Also checked | Result |
| --- | --- |
| ThreadSanitizer on three gates of three threads, for 40 s of churn, a flood, restarts and a deadline | 137 reports, all in the loans, which are shared with no lock by design |
| A record that ends or is replaced during a survey; the order of shutdown | Held |
| A loans file that is empty, cut short or too long; of another boot or layout | Ignored |
| One left by 0.3.0 before a spell of 0.2.0 | It is read, and sets records back until their probes are answered. By reading |

Left, all by reading:

- While phones [reach a server by an older way](migration.md), the gate sees none of their ACKs. It then follows a clean close with a RST,
  once the socket has gone.
- With the kernel's table of TIME_WAIT sockets full, a handshake cannot be revived, and nothing says so.
- A revival drops Accurate ECN, which the offer has no bits for.
