# The XDP engine

## The problem

Sockets forward under 0.2 M packets a second on a core, and the target is five times Katran. The decision must not be
written twice, and a restart must lose no packet.

## Avoiding the cost first

Katran's time goes into its LRU: a hash-table walk for each packet, and an insertion for each new flow. So before any tuning:

- a stamped packet reads one word of a 14 KiB array and one bit of a 32 KiB bitmap, however many flows there are;
- a tracked packet reads one 64-byte bucket of eight entries, and writes only when the connection has moved 64 KiB;
- a SYN in a flood writes nothing.

That design, compiled as it stood, was already four times Katran.

## Steps

Times are nanoseconds for a stamped packet, the median of three rounds with the do-nothing program and Katran timed in the
same rounds. The machine's load average was between 50 and 900 throughout, so the instruction count was the steadier guide.

| Step | BPF instructions | Ours | Nothing | Katran | Over veth, times Katran |
| --- | --- | --- | --- | --- | --- |
| The user-space headers, unchanged | 7,670 | 197 | 68 | 791 | 3.2 |
| Whole-word loads | 6,700 | 180 | 66 | 659 | 3.1 |
| Parsed headers kept in memory | 5,560 | refused by the verifier | | | |
| The same mended; one copy of the decision; the usual timestamp layout tried first | 1,955 | 192 | 76 | 932 | 3.5 |
| The clock read for one packet in 256 (seven rounds) | | 144 | 76 | 810 | 4.4 |

- **Whole-word loads.** We declared packet fields unaligned, as they are, and clang read each one byte by byte.
- **Headers in memory.** The compiler split the parsed packet into a dozen values and, having ten registers, stored all of
  them again before each of the parser's exits. One empty `asm` statement stops that. The verifier then lost the bound on
  an offset that had passed through a 16-bit stack slot, so offsets now travel in a local.
- **One copy.** Tunnelled and plain packets each had the whole decision inlined. The verifier's work fell from 51,738
  instructions to 12,105.
- **The clock.** We guessed that the coarse clock was nearly free. A profile gave it a quarter of the program's time: a
  helper call is dear on a processor that guards every return.

Raising the inliner's threshold did not get two lambdas inlined, and libbpf cannot link calls to them; they carry
`always_inline`.

## Where it stopped

In the last profile over veth, the driver's poll loop took 38 parts of the core to the program's 22. Within the program no
line stands out but the two table reads, at 8% and 5%. SipHash is about a third of the instructions, because BPF cannot rotate. A
cheaper hash would let an attacker aim flows at one backend and read stamps, so it stays.

A fake ACK is now the dearest packet: it misses the tracking table, the filter and the recent SYNs in turn. Trying the filter
first would save one miss there and add one for every tracked packet.

## Looking for slack

The stamped row was only 5.3 times Katran, and the veth row just under 6 M. To see what could still be had, we timed
programs that each do one more step, in 41 interleaved rounds on a busy machine (7 over veth).

| Program | ns a packet | ns round the veth loop |
| --- | --- | --- |
| Does nothing | 67 | |
| Encapsulates, and reads the backend from the payload | 87 | 195 |
| And hashes | 106 | 212 |
| And reads the route and the bitmap | 114 | 210 |
| Ours, as it then was | 144 | 236 |

So the loop's floor was 5.1 M packets a second in that hour, and not the 10 M of a quiet one: our program was under a quarter of the
loop's profile. The benchmark now times a bare forwarder beside it. Two ways to close the remaining gap were built, and
timed in one run of 81 rounds with two copies of each, because copies of one program differ by up to 8%.

| Way | Instructions run | ns a packet |
| --- | --- | --- |
| As it was | 660 | 131, 132 |
| **The same decision, compiled again behind a test for the usual IPv4 and IPv6 layout** | 574 | 119, 124 |
| A second parser for that layout, with a path for stamps alone ([patch](experiments/usual-segment.patch)) | 468 | 127, 129 |

We expected time to follow instructions, and it did not: what is left is a chain of waits, for the hash and then for two
loads. The second parser would also have been a second place to get TCP wrong, so the first way stayed. It doubles the program's size.

The scan of a tracking bucket was meant to have no branch, but BPF has no conditional move, so clang made eight. Masks took
a tracked packet from 301 to 290 ns. The rest of its extra 170 ns is one cache miss, and BPF maps cannot have huge pages.

The gain is hard to see in the final figures. Three runs of the stamped row within an hour gave 5.9, 5.5 and 5.0 times
Katran, against 5.3 before: the machine's state moves the ratio more than this did.

**It also broke loading, for an hour.** Linux 6.1 and 7.3 took the program, and 6.18 gave up after a million instructions. We
first blamed the search for a timestamp, which the compiler had kept in all three copies; taking it out of two did not help. Under
emulation 6.12 failed too, and showed that the old program already took 466,000. The cause was that each way of missing the usual
layouts reached the general parser in a different state. That path now reads the frame afresh, and the count is 489,000.

A review found that the lease was checked by the count of forwarded packets, so a program that only dropped never stood
aside. It now counts every frame.

## The last instructions

The stamped row then stood at 4.8 to 5.0 times Katran. First we wanted the ceiling, so we wrote a throwaway program for one
stamped IPv4 packet and nothing else. It ran 436 instructions to our 550, and was 5 to 11% faster. The rest is the harness (60 ns of
106), the encapsulation (13) and SipHash (about 15), and no parser can save those.

Copies of one program differed by up to 14 ns, more than the whole prize. The spread stayed when they shared their tables and
counters, so it follows the code's address, though not its alignment. So each time below is the mean of 6 to 24 copies, interleaved in
slices of a few thousand packets, and instructions were counted by stepping through the bytecode.

| Step | Instructions run | Time, against the start |
| --- | --- | --- |
| The start | 550 | 1 |
| The outer checksum summed by whole words; the label's first word stored whole | 542 | |
| The usual path optimised twice; SipHash's last three rounds as a loop; no claim made for a stamp | 501 | 0.96 |
| **The stamp's route read where it is used** | 478 | 0.93 to 0.96, in three runs |
| Not kept: that, with the rounds unrolled | 498 | 1% slower |
| Not kept: the route always read | 483 | 0.96; a tracked packet 3% slower than with the kept one |
| Not kept: that, with the usual path's faults left to the general one | 476 | 0.94; not worth a second parse |
| Not kept: SipHash's first half round computed with the key | 464 | under 1% faster than the kept one |

The usual path had tested the layout and then parsed it again, because the optimiser learned the header's length only in its last
pass over loads. A function that is not forced inline gets one more. `-O3` and other schedulers changed little, and `-Os` made it 612.
IPv6 gained 9%, a tracked packet 2 to 3% and an ACK flood 4%; a SYN flood and the tables' size are unchanged.

- **The verifier.** The loop took Linux 6.12 from 489,000 steps to 543,000. Keeping the label in memory made it 466,000, and 104,000 on
  6.1. Without the search for a timestamp it would be 84,000.
- **The bitmap of foreign buckets.** Leaving it out seemed to save 7%, but that was a cold cache after each change of copy; warm, it
  is 2%. A summary in front of it would help only a fleet with almost no foreign timestamps, such as the benchmark's, so none was built.
- **Moving the frame's head before the hash** gained nothing. The two map lookups were left: the kernel inlines them, and libbpf 1.1
  cannot size global data.

## The veth loop

We suspected the reflector of costing too much, and were wrong. With programs that do nothing at both ends, the round trip takes 118
of our 171 ns, most of it in the driver's poll loop. Fewer frames in flight (128 or 64) gained 1 to 2%, and 32 lost 4%.
Four times Katran would leave less time than the bare forwarder often takes, so no program could reach it reliably.

The round trip charges the core for two receives and two transmits, where a card has one of each. So a second loop runs the reflector
at both ends and has it jump to the balancer. A reflector on another core would also have done that, but by a second core's work, and
was not built. One interleaved run of 41 rounds, at a load average of 60, tells the harness's share from the program's:

| ns a packet | Round trip | One crossing |
| --- | --- | --- |
| Ours, before the steps above | 270 | 173 |
| Ours, after | 261 | 170 |
| Bare forwarder | 217 | 139 |
| Katran | 830 | 730 |

Round by round, the program gained 2 to 4%, and the loop 33%. The second is no gain in the product, so the benchmark reports both
loops, and `veth_mpps_per_core` is still the round trip.

## Restarts

| Option | For | Against |
| --- | --- | --- |
| Pin the maps, and let the next process take them over | tracking entries survive | two versions must share a layout; a half-rebuilt filter is live; needs a BPF file system |
| Leave the old program running, fill new tables, swap when caught up | no shared layout; the same code as a first start | unstamped connections each cost one lookup after the swap; twice the tables for a second |

We built the second, since all of a balancer's state is meant to be rebuilt from the gates anyway. Its one new danger is a
program that nobody replaces, which would shadow a later socket-only balancer with ever older tables. So it holds a lease.

## Passing up

What XDP does not finish it passes to the ordinary socket, where a thread decides it again. A ring buffer would save that
second decision, but would be a second way into the process, with its own overflow rules. The price is that each engine needs
its own budgets, or one packet would pay twice.

[The real mix](the-real-mix.md) took this up again. Current figures are in [the performance page](../docs/performance.md).
