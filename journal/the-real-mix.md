# Forwarding the real mix

## The problem

The headline was clean stamped IPv4, at five times Katran. Real traffic is half IPv6, and one packet in seven has no timestamp. On that, the program was 3.5 to 4.0 times Katran, and the target is 4.5.

The benchmark's mix fixes each share both of flows and of packets, since the busiest flow alone has a twelfth of them. Keepalives are spread evenly, as a timer sends them, which is the harder case for a cache.
Our first run with foreign timestamps stopped on a wrong destination: one of 1,875 random echoes named a member, as one in 9,300 does. There is no gate to bounce it, so the benchmark steps past such values.

## Where the time goes

| ns, in one run | Stamped IPv4 | Stamped IPv6 | With SACK | No timestamps | Bare keepalive |
| --- | --- | --- | --- | --- | --- |
| Share of packets | 42% | 42% | 2% | 7% | 6% |
| A program that does nothing | 74 | 74 | 74 | 74 | 74 |
| Before | 134 | 145 | 210 | 321 | 370 |
| With the short path | 120 | 127 | 124 | 258 | 315 |
| A throwaway for the mix alone | 114 | 118 | 116 | 245 | 300 |
| Katran | 593 | 601 | 595 | 601 | 705 |

4.5 times Katran would leave 60 ns beyond the harness. A stamp takes 50, and the tracked packets' cache misses add 22 to the average.

## What was tried

Times are against the start, as the median of 15 to 40 interleaved rounds over three to five copies of each program, at load averages of 30 to 90. The same pair differs by 3% from run to run.

| Change | Time on the mix | Kept |
| --- | --- | --- |
| Let the old short path take SACKs, SYNs and packets without timestamps | 1.03 | no |
| That, with everything but plain evidence moved out of it | 0.95 | as a step |
| One copy for both families, on the shared `Packet` and TCP parser | 8% slower than the throwaway, for a stamp | no |
| **A reader of its own that keeps four values** (`usual_packet.hpp`) | 0.92 to 0.95 | yes |
| **And a scan of the tracking bucket with no branch** | 0.90 to 0.94 | yes |
| The throwaway; that with no branch on the family | 0.91; 0.90 | no |
| SipHash's round in assembly, looped; unrolled ([patch](experiments/asm-rounds.patch)) | 0.91; 0.89 to 0.94 | no |
| The rare ways as functions of their own, to free registers | 0.93 | no |
| Placing SYNs in the short path | 0.95, and a SYN 10% faster | no |
| A second tracking table, indexed by a cheap hash so that its miss starts before SipHash ends | no change | no |
| That table in 1 MB and not 8 | no change | no |

- [The last attempt](xdp.md) rejected a second parser as a second place to get TCP wrong. It is back because `Packet` has more fields than BPF has registers, and the hash's state was being spilled
  inside its loop. It only accepts or declines, and a test compares it with the threads' decision on 40,000 damaged packets.
- We believed that the bucket's scan had no branches. The compiler had turned the masks back into eight, each of which waited for the miss.
- We expected fewer instructions, smaller code and an earlier load each to help. None showed above the noise. Among only 300 flows a keepalive still cost 145 ns more than a stamp, so on this machine
  a line that is used every few milliseconds is already gone, and no table that holds 87,000 entries stays in the cache.
- ECN costs a tunnelled packet one test, and BFD one map lookup and a call in 256 frames. Neither was timed alone.

**What it cost.** A fake ACK takes 12 to 15% longer, since its two misses now overlap less. It was 46% until the short path touched the filter's word and passed its hash on.
With the cookie's checks it is 2.0 times Katran, where 0.3.0 is 2.9. A SYN gained 4 to 7%.

**The target is missed,** at 3.9. Against 0.3.0, which had no check in its stamps, no doors and no test of the frame's address, the plain mix gains less than the noise: 9% on a busy machine, and nothing on an idle one.
The gain with foreign timestamps, from 2.8 to 4.0, is the [new stamp's](stamp-layout.md).
