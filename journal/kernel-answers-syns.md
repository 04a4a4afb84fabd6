# Should the kernel answer SYNs in calm times?

No. It was built, it worked, and it lost. The code is [experiments/handshake.patch](experiments/handshake.patch), which applies to 63c55b6 (release 0.5.0).

## The problem

A gate answers each SYN with a cookie. On a host with a firewall it then plays the handshake again to the kernel, and [splices the two](who-makes-the-socket.md). Most of 0.5.0's open bugs on backend hosts came of that
second handshake. Cookies are needed only in floods, so the idea was to pass SYNs to the kernel while a budget lasts, and to splice only beyond it.

## Why it lost

It hides the splice's bugs without closing them, and deletes no mechanism. Once the saved budget is spent, a trickle of fakes brings splices back (two runs):

| Fake SYNs a second, per backend | 10 | 40 | 200 | 2,000 |
| --- | --- | --- | --- | --- |
| Real connections spliced | 0% | 61% | 93% | 99% |

Every known issue would stay, in code that runs mostly under attack. Kestrel's one flood of 2 million would fit the budget. The patch also has four regressions, listed below.

It is worth taking only if bans before `connect` returns, Fast Open or removable gates are wanted for calm times. The trial left two leads that hold in floods too:

- **Splice for Multipath listeners** instead of refusing them. Three lines (not in the patch) served 14 of 14 clients as plain TCP. Closing was not checked.
- **Learn the host's SACK and window scale from the health probe,** as with its segment size. Not built. The scale may change before the ACK.

## The patch's rules

1. A new SYN goes to the kernel if the budget allows, its 5-tuple has no socket or entry, and the listener's SYN queue is under three quarters full. Its cache row must have under four pins, and have lost nothing answered in the last 128 s. Other SYNs get cookies.
2. The budget saves 2,000 and gains 20 a second. A socket refunds its own place.
3. The entry is pinned for 35 minutes, or 4 s if the firewall drops the SYN. A 6 MB map holds its options.
4. One SYN-ACK leaves for each SYN. The kernel's own repeats are dropped, so today's budget and drain rules govern repeats.
5. Phones with stamps keep the kernel's numbers. Their stamps start just behind the socket's clock, so losing the gate is harmless for 12 days or more (calculated).
6. **Phones without stamps must still see a cookie.** Behind a hook the kernel answers and the gate translates its numbers, but no windows. On bare hosts nothing changes for them.
7. If the kernel has lost the request, the pin opens the socket by today's means. The listener's RST is held back.

Rule 6 was measured under 100,000 fake ACKs a second, half the phones lacking timestamps. With the kernel's numbers, 43 of 5,626 calls waited over 10 s, and p99 was 13 s. With rule 6, or unpatched, none did, and p99 was 5 ms.

## Results

| Open find | 0.5.0 | Patched, calm |
| --- | --- | --- |
| `syn_limit_counts_twice`, `declined_sack_stalls_upload`, `late_move_loses_splice` | fail | pass |
| `rounded_window_deadlocks`, `widened_window_backs_off` | passed, so no evidence | pass |
| `slow_move_resets_phone` | fails | fails: not the splice's |

- **Clients' and gate's finds:** 126 of 135 pass. Five failures are known issues. Three tests assume that `connect` returns while a firewall holds the handshake. One is regression 4 below.
- **System tests and other finds on handshakes, behind a firewall:** 163 of 165 passed. Both failures, a keepalive coming first, are mended.
- **A scenario** with loss, a drain, crashes and a SYN flood: 0 of 8,116 calls broke.
- **The independent check** held in two trials of three. The third failed on a draining gate's missing repeat, as 0.5.0 does on that seed.
- **New tests pass** for bans, exact segment sizes, Fast Open, a closing `SO_REUSEPORT` listener, `TCP_DEFER_ACCEPT`, a deadline over pending requests, removing the gate, and upgrading from 0.5.0. So do existing ones for a full queue and a SYN at two backends.
- 40 of 40 phones were served after 10 minutes of lost ACKs, fakes and a gate's restart. 35 minutes was not tried.
- The programs load on Linux 6.12. The simulation does not model pins.

**Regressions:**

1. Phones whose echo is scrambled have neither stamp nor cookie. In an ACK flood, 57 of 400 waited over 10 s. Unpatched, all were answered within 1 s.
2. After a reboot with no controller up, 0 of 20 phones in mid-handshake were reset. Unpatched, all were, though that is not promised.
3. With Fast Open on, a late copy of a SYN has its message read twice.
4. With `SO_RCVBUF` at 1,024, 6 of 12 uploads crawled, behind XDP balancers only. Probably today's rounding hides a window smaller than a segment.

## Cost

`hover-lab bench --only backend`, in µs per connection. Each cell has two runs' medians of seven rounds, on a busy machine.

| Host | Plain Linux | 0.5.0 | Patched |
| --- | --- | --- | --- |
| Bare | 30, 31 | 51, 47 | 53, 59 |
| Empty hook | 35, 35 | 80, 80 | 58, 62 |
| Conntrack | 44, 36 | 96, 74 | 71, 56 |

The gain is 2% of a core at 1,000 connections a second. A fake SYN costs 3.0 to 3.8 µs either way.

`src` gains 521 lines and loses 34; tests gain 261. Deleting the splice would save about 750.

## Deleting the splice

From the kernel's source and the journal; none was built.

| Way | What it costs |
| --- | --- |
| The kernel's cookies in floods | Promise 1's 35 minutes become one or two. Phones without timestamps lose SACK and scaling, and wait as without rule 6. Fakes either fill conntrack or real SYNs bypass the firewall |
| Make `bpf_sk_assign_tcp_reqsk` survive | It runs only at tc ingress, and sets no ports. NAT's input hook then discards the request unless the packet is untracked, which stateful firewalls refuse. A packet socket's clone always loses it. So it needs a kernel patch, and firewalls would still see no SYN |
| A made-up TIME_WAIT, as in 0.3.0 | Only the translation of numbers goes. Handshakes in floods need the gate's process |

## Traps

- The census lists half-open sockets as connections. Unfiltered, fakes would be claimed for an hour.
- Admitted fakes now reach the firewall, and count against its limits (inferred).
- Phones without stamps still need their gate, and still risk a late move (inferred).
- 0.5.0 reads a pin's flags as options. Going back passed its test, but pending handshakes would get wrong scales.
- With Multipath listeners allowed, first subflows fell back to TCP even in calm times.
- Splice tests stop testing splices unless `HOVER_HOST_ANSWERS=none` is set.
