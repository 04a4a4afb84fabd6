# The code against its sources, with the text open

[review.md](review.md) compared the code with the RFCs and etcd's API from memory, and found no mismatch in most of them.
A model that had written none of the product read it again beside the real texts. Memory had missed the small rules, and
the worst faults were in no RFC: they were in what Linux, BIRD and systemd do by default.

## What was compared with what

Sections and functions are named where only they were read. Linux is Debian's source of 6.1.197.

| Code | Source | Result |
| --- | --- | --- |
| Ownership, resets, adoption's probe | RFC 9293 (3.5.2, 3.5.3, 3.8.4), 5961 (3.2, 4.2, 5.2); `tcp_validate_incoming`, `tcp_check_req`, `tcp_timewait_state_process`, `tcp_send_active_reset` | Departures A and B |
| Handshakes, cookies, Fast Open | RFC 6528 (3), 4987 (3.6); `syncookies.c`, `tcp_try_fastopen`; the patch that makes newer kernels check a handshake's echo | Faults 9 and 11 |
| Stamps | RFC 7323 (3.2, 5.2, 5.3, 5.5); `tcp_ack_update_rtt`, `tcp_rcv_rtt_measure_ts`, `tcp_packet_delayed` | Departures C and D |
| ICMP | RFC 792, 1191 (4), 4443 (3.2), 8201 (4); `tcp_v4_err`, `__ip_rt_update_pmtu` | No mismatch |
| Fragments | RFC 791 (reassembly), 8200 (4.5), 3168 (5.3), 6864 (4.1) | Fault 6 |
| The label | draft-ietf-intarea-gue-09 (3 to 5.5); `gue_udp_recv` | Fault 8; departure E |
| The beacon | RFC 5880 (6.8.3, 6.8.6, 6.8.7), 5881 (4, 5), 5882 (3.2) | Fault 7; departure F |
| `bird.conf` | BIRD 2.0.12: its manual, `static_decide`, `bgp_bfd_notify` | Fault 3 |
| Sockets, sock_diag, TUN | `neighbour.c`, `raw.c`, `inet_diag.c`, `tcp_abort`, `tun.c` | Faults 1, 5 and 9 |
| XDP | `veth.c`; the program itself | Fault 10 |
| The gate's TC filters | `filter.c` in 6.1 and, for redirects and resizing, 6.12; `dev.c`, `route.c`, `cls_bpf.c` | [Below](#the-gates-shortcut) |
| The etcd client, the log's reader, rejoining | etcd 3.4.23: `v3_server.go`, `serve.go`, `wal`, `etcdmain`, `restartAsStandaloneNode` | No mismatch |
| The units | systemd 252, run | Fault 2 |

**Not had.** The newest Linux source: 7.3 was only run. etcd after 3.4, of which only the gateway's set-up was seen; 3.6
renames a flag that we pass. Any network card's driver, and any TCP but Linux's. The RFCs' errata.

## Faults

Each fix has a test. Those of 1, 2, 4, 6, 7 and 8 were seen to fail without it.

1. **Dead neighbours silenced a node.** Linux queues up to 208 KiB for each neighbour that does not answer ARP, and charges
   it to the sending socket. With 100 dead hosts on its subnet, a socket refused 6,360 of 10,001 datagrams, and with them the
   one for a live host. About 40 are enough (calculated), so a lost rack would have cut off the surviving backends. The
   limit now covers every neighbour that Linux keeps. A controller could not pass the host's cap at all; its unit now has the
   capability, which it drops once its socket is open. A file of sysctls was not tried: it would change the whole host.
   Dropping the capability had a trap of its own: root's child regains it at `exec`, which cancels the signal at its parent's
   death, so a killed controller left etcd running. An existing test caught that, and `no_new_privs` prevents it.
2. **A clean shutdown told the phones nothing.** systemd stopped the gate and the server at once, so the server's FINs found
   no gate. The gate cannot name the server's unit, but servers start after `network.target`, so it now comes before that.
3. **A router without BFD kept a dead balancer for 240 s.** BIRD brings BGP up whether or not BFD answers. The hold time is
   now 9 s, and `hover doctor` names such a router.
4. **A restore lost the backup's log** if the control plane had been founded afresh. The golden files found this.
5. **`mtu` went up to 65,535**, but nodes read 9,300 bytes. No more than 9,216 is used now.
6. **Reassembly** cleared the ECN codepoint, marked packets whose senders cannot read the mark, mixed atomic fragments with
   others, and took an overlap for a repeat. The earlier review's own test had sent the forbidden mix of codepoints.
7. **The beacon** answered five kinds of packet that BFD discards.
8. **The label's protocol byte** was never checked.
9. **Two sysctls defeat a gate.** Fast Open without cookies needs no option, so hiding the option does nothing. With
   `ignore_routes_with_linkdown`, packets go round a gate whose process is down. Neither is a default, and a gate cannot
   override them for its own device, so the doctor names them.
10. **XDP's lease** was read only when a count moved that drops did not move, so an abandoned program could drop for ever.
    And the program did not declare that it takes frames in pieces, without which a driver refuses a jumbo MTU.
11. **A SYN that got a cookie, and whose repeat got a socket,** left the gate with the wrong echo for the cookie's options. This
    reading put it down as rare and left it. It was mended afterwards, with the socket that stood in the cookie's way.

## The 1.5 s drain

A drain waited 1.5 s for a gate that had only just gone silent. Simply waiting less would have been wrong: the gate may be
paused, and would take SYNs from a balancer that lacks the change. But balancers say which version they hold. Once all hold
the drain, nothing is left to wait for, and the answer comes after 0.4 s. While one is cut off or down, the long wait stays.

## The gate's shortcut

Checksums in all three of the kernel's states, the offsets of unwrapping, segmentation and the loans' races held. These did
not, and are mended; only the first has a test of its own:

1. `bpf_redirect_neigh` looks a route up for one device, and with none there assumes that the phone is on the link. When a
   test moved the default route to a second link, lent connections timed out. The filters now come off while the routes
   choose another device.
2. After a restart a record lags behind what the filters passed, its widest window too. An upload could then stall as in
   [review.md](review.md)'s fault 4. By reading.
3. A frame with a VLAN tag reaches the parent device's filter first, and is discarded if it is redirected with the tag.
   By reading: our kernel has no VLAN devices.
4. A redirected packet kept its card's queue number, which draws a kernel warning under RPS; and segments were counted
   after the helper that clears their count.

## Departures that stay

| | The source says | We | Because |
| --- | --- | --- | --- |
| A | A segment for no connection draws a reset | drop it | That is the design: silence proves nothing |
| B | An ACK may lag by the largest window, and a RST is judged by its sequence number alone | allow 64 KiB, and check a RST's ACK too | A NAT reuses 5-tuples. A late segment is sent again; a stray RST is ignored, and the server times out |
| C | An echo is a recent timestamp | zero it | The kernel then cannot undo a needless retransmission by timestamps, nor end its backoff on a retransmitted segment's ACK. A made-up echo measured worse |
| D | Without the ACK flag the echo is ignored | route by it | A RST in reply echoes the stamp of the gate that it answers |
| E | GUE's last draft reserves the words after its header | keep the label there | Linux skips them, and only our nodes read labels |
| F | BFD sends at most once a second while down | answer every 50 ms | The link is inside one host, and a ready balancer should not wait |

## What had never run

| | Now | Result |
| --- | --- | --- |
| XDP and the TC filters behind BIRD, as plain IP | `tests/system/test_deploy.py` | Passed at once, over veth |
| The units under real systemd, on Linux 6.1 | `tests/system/under_systemd.sh`, under emulation | Reload, kill, restart and a drain's deadline passed. The shutdown was fault 2 |
| An upgrade between two versions | `tests/system/upgrade_from_release.py` | From 0.1.0 and back, node by node, with sockets and XDP: no connection failed |
| 0.1.0's stored data and messages | `tests/golden` | All open whole, but for fault 4 |
| 107 variants of the five kinds of file that users handle | once | None misread, no crash. The 42 that were refused are not valid |

## Left

1. A gate that is paused for 1 to 2 s across a drain can take a SYN from a balancer that is cut off from the controllers,
   until it fetches the change. The answer lists that gate as `unconfirmed`. By reading.
2. `under_systemd.sh` is not part of `make test`: it needs an emulator, and downloads a kernel.

## 0.3.0's gate

Linux is Debian's source of 6.12.124, but for `tcp_v4_err` and `tcp_timewait_state_process`, which were read in older versions. The RFCs
were not opened again. The faults are numbered as in [review.md](review.md#030-three-changes-that-met-in-the-gate).

| Code | Source | Result |
| --- | --- | --- |
| Revival | `tcp_timewait_state_process`, `tcp_conn_request`, `inet_csk_get_port`, `__inet_hash_connect` | No mismatch |
| Finishing a handshake, dismissing a rival | `tcp_check_req`, `reqsk_timer_handler` | Fault 4: it also ACKs a segment that is late or out of the window |
| The probe and its answer | `tcp_validate_incoming`, `tcp_send_challenge_ack`, `tcp_write_wakeup`, `tcp_xmit_probe_skb` | Fault 1 |
| The ICMP prompt | `tcp_v4_err`, `tcp_ld_RTO_revert`, `tcp_v6_err`, `tcp_write_timeout`, `tcp_orphan_retries` | No mismatch. The soft error that it leaves matters only at the longest timeout, or when memory is short |
| A socket's facts | `inet_diag_find_one_icsk`, `inet_sk_diag_fill`, `tcp_diag_get_info` | No mismatch |
| Which thread reads a revival's segments | `tun_automq_select_queue` | They can be read out of order, which the gate allows for |

The ICMP prompt now has a unit test against the running kernel. It passes for both families on 7.3, and on Debian's 6.1.197 under
emulation, where the XDP program and the gate's filters also load and pass their unit tests.

Through a whole lab on that kernel, with `--interface`, an abort during a gate's outage reached its phone. The test of a closed socket
failed there as it stands: it leaves a gate about 6 s to start, and an emulated one took 6 and 9 s. A copy that left it 25 s passed.
