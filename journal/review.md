# What reading the code taught

For each release, models that had written none of the product read it against its sources, or followed a packet through it as a newcomer would. The full lists
of what they compared and found are in `review.md`, `against-the-sources.md` and `reading-as-a-newcomer.md` at commit 5bf14ee.

## Read the text, and read the defaults

The first reading compared the code with the RFCs from memory, and found no mismatch in stamps, BFD or the etcd client. The second had the texts open, and found that
reassembly mishandled ECN, atomic fragments and overlaps, and that five kinds of packet which BFD discards were answered. The first reading's own test had sent a forbidden mix of ECN codepoints.

The worst faults were in no RFC. They were in what Linux, BIRD and systemd do by default.

| Default | What it did | Fix |
| --- | --- | --- |
| Linux queues 208 KiB for each neighbour that does not answer ARP, and charges the sending socket | With 100 dead hosts on its subnet, a socket refused 6,360 of 10,001 datagrams, including the one for a live host. About 40 are enough (calculated), so a lost rack would have cut off the survivors | A send buffer that covers every neighbour |
| Debian silently caps socket buffers at 212,992 bytes | They were a twentieth of what we asked for. Our machine's cap was 4 MiB, so no test saw it | `SO_RCVBUFFORCE` |
| Root's child regains a dropped capability at `exec`, which cancels its parent-death signal | A killed controller left etcd running | `no_new_privs` |
| systemd stops units in parallel | The server's FINs found no gate | The gate comes before `network.target`, which servers follow |
| systemd-networkd removes rules that it does not know | The gate lost its routing rule, and the manual told users to reconfigure networkd | Mark the rule as the kernel's |
| BIRD brings BGP up whether or not BFD answers | A router without BFD kept a dead balancer for 240 s | A hold time of 9 s, and a finding of `hover doctor` |
| A driver refuses a jumbo MTU unless the XDP program takes frames in pieces | XDP did not attach | Declare it |
| `bpf_redirect_neigh` with no route assumes that the destination is on the link | Connections timed out when the default route moved to another link | Now [the host's routes](gate-wiring.md) are used |

## What the lab hides

- **The lab's kernel is not the user's.** Linux 7.3 verified the XDP program in 63,338 instructions, and 6.1 gave up at 1,000,001, because each mix of TCP options was a path of its own.
  Dropping the walk through the options took 28,589, but would have sent a flood with odd options off the fast path. A walk that visits every byte and branches on none took 99,788.
  [It happened again](debian-kernels.md).
- **The lab's network is not the user's.** XDP returns a frame to the MAC address that it came from. In the lab that is always a router. On a shared subnet it was the very peer that could not
  reach the gate, so detours were lost. The deployment guide is now run as a test.
- **Old data needs old files.** Files written by the last release showed that a restore lost the log after a fresh bootstrap. By contrast, 107 variants of the files that users edit found nothing.

## Faults of the gate that kept a copy

Most faults found by reading were in 0.3.0's gate, where its record and the kernel disagreed. They are part of why it was [replaced](gate-without-a-copy.md).

- An upload could stall for ever after the gate lost its state, since it had to guess the window scale. Real transfers with default buffers never hit it.
- A keepalive looked like the answer to the gate's probe, but was one number behind. Under real TCP the phone then read nothing for 60 s.
- A late ACK made a ghost connection, since a cookie outlives its connection by up to two minutes.
- Three changes written at the same time had six faults between them in 1,100 lines. In one, a sweep read the clock and released its lock, so that a revived handshake's age was minus one second, or 136 years.
- ThreadSanitizer gave 137 reports in 40 s, all in memory that was shared without a lock by design, and none of use.
- A test took the persist timer to mean a shut window, and so never reached the state that it was about.

We expected zeroed timestamp echoes to slow uploads, since Linux sizes its receive buffer by them. At 100 ms, 50 MB took 5.8-6.2 s with stamps and 4.5-6.1 s without, so we saw no cost. It was in [loss recovery](stamp-layout.md).

## Two faults in drains

A retried drain lost its age, so an outage of the control plane moved the deadline by its whole length. A request now says how long it has waited: after 13 s without a quorum, a drain of 60 s had 47 left.

A drain waited 1.5 s for a gate that had just gone silent. Simply waiting less would be wrong, since a paused gate would take SYNs from a balancer that lacks the change. But balancers say which version
they hold, so once all have the drain the answer comes after 0.4 s.

## Departures from the specifications that stay

| The source says | We | Because |
| --- | --- | --- |
| A segment for no connection draws a reset | drop it, [unless that is proved](resetting-phones.md) | The connection may be on another backend |
| An ACK may lag by the largest window, and a RST is judged by its sequence number alone | allow 64 KiB, and check a RST's ACK too | A NAT reuses 5-tuples |
| Without the ACK flag the echo is ignored | route by it | A RST echoes the stamp of the gate that it answers |
| GUE's last draft reserves the words after its header | keep the label there | Linux skips them, and only our nodes read labels |
| BFD sends at most once a second while down | answer the host's own BIRD every 50 ms | A ready balancer should not wait |

## What misled a newcomer

Names misled more than structure did: `sent_timestamp` beside `timestamp_sent`, a `verdict` that was no `Verdict`, sets that were "lent" with no relation to the gate's loans, and ten lab types that hid the product's.
The controller was driven by other method names than the balancer and the gate. The architecture page named no file on a packet's way. Folders of `lab/` included each other until `tools/check_layers.py` checked them too.

A detector of duplicated lines was of little use: of 26 pairs, 25 were alike only in shape. One repeat is deliberate. `place_syn` does not call `forward`, since reading the live table twice could label a SYN with another table than the one that placed it.

After the gate was replaced, counting each name's uses and listing unreferenced symbols found little that was dead: raw sockets, forged ICMP errors and a second way to attach XDP, about 90 lines. The count also called a mapped file dead,
which the lab builds through `make_shared`. Only the compiler could tell. What is left of `os/bpf`, `os/xdp` and `os/traffic_control` is one libbpf call and its error message for each function.
