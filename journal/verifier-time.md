# The verifier's time at a start

**Problem.** A restarted gate takes no new connections, and a restarted balancer forwards nothing in XDP, until the kernel has verified its programs.
The tests start thousands of both. In two starts of a lab with two balancers and three backends, each gate took 750 to 930 ms of CPU, each balancer 580 to 730,
each controller about 190 and each etcd about 150. `up` took 3.6 and 3.9 s on two cores, and `down` 0.2 s. No fixed sleep mattered.

**Method.** The verifier's log at level 2 lists every step with its source line. We counted those by function and by line.
Steps are exact, and cost about 1.6 µs each. All figures are from Linux 6.18 on a busy machine, whose speed varied by a third.

## The gate

Each row includes those above it. The time is the least of seven interleaved loads of the gate's object alone, with small maps.

| Change | Why it helps | Steps | Gain | ms |
| --- | --- | --- | --- | --- |
| Before | | 460,000 | | 641 |
| A SYN's options are found first, and read afterwards | The loop was followed for each mix of options | 370,000 | 90,000 | 508 |
| The search for an unusual timestamp is one global function | Three parsers each had a copy | 305,000 | 65,000 | 438 |
| The SYN cache compares ages by subtraction, and stops at a free cell | Each comparison made new bounds | 291,000 | 14,000 | 410 |
| The kernel's iterator counts listeners and firewall hooks | Loops of 256 and 32 turns were followed to their ends | 255,000 | 36,000 | 372 |
| The loop over a SYN's options branches only to end | | 232,000 | 23,000 | 337 |
| The default route's exceptions are a global function | Six paths led into that loop | 219,000 | 13,000 | |
| A relay's place is masked, and not compared | | 211,000 | 8,000 | 325 |
| A frame's device is read through a cast | Each use made the kernel search all its types for a list of trusted fields. That fell from 5.9% of the profile to 1.9% | 211,000 | 0 | 303 |

A gate that succeeds another also verified `hover_gate_look` twice, and no longer does.

## The balancer

| Change | Steps | Gain | CPU until ready, three starts |
| --- | --- | --- | --- |
| Before | 451,000 | | 561 to 687 ms |
| The search for an unusual timestamp is a global function | 369,000 | 82,000 | 580 to 612 ms |
| The decision reads the SYN flag once. The compiler had read it again after a barrier, so the SYNs' function held the other decision too | 342,000 | 27,000 | 572 to 613 ms |
| A SYN's placement passes through memory that the verifier does not follow | 244,000 | 98,000 | 434 to 438 ms |

## What failed or was left

| Option | Result |
| --- | --- |
| The kernel's iterator for the eight edges of a SACK option | Over 1,000,000 steps. Dozens of paths lead into that loop |
| A choice of the SYN cache's victim with no branch | 2,000 steps fewer, for more work on each SYN |
| A division, to hide a door's index from the verifier | 3,000 steps fewer, for a division on each use |
| `bounded()` as a mask for every power of two | The gate gained 3,000 steps, and the balancer lost 15,000 |
| A word in place of a flag in `may_have_moved()` | We expected a gain. The balancer went from 342,000 steps to 538,000, so count them after any edit there |
| One program for `out`, `net` and `own` | Not built. It would save at most 53,000 steps, but a program that misjudged its hook would drop the host's other traffic |
| A smaller list of living connections | Not built. Making the hash maps is 6% of a start |

## Result

| CPU until ready, nine interleaved starts | Before | After |
| --- | --- | --- |
| A first gate | 1,018 ms (807 to 1,295) | 517 ms (427 to 691) |
| A balancer | 684 ms (595 to 936) | 469 ms (377 to 607) |

We aimed at a third for the gate, and got half. The later balancer also has a new short path for SYNs, and takes 251,000 steps.
On Linux 6.1 it went from 667,000 steps to 222,000, and on 6.12 from 445,000 to 239,000. Its time for a packet was not measured apart from that path's gain.

`hover-lab bench --only whole-path` ran the gate of the seventh row beside the old one, four times with 21 rounds and in both orders. Each run has a row with and without a firewall.

| New time over old | Median of eight | Range |
| --- | --- | --- |
| A packet and its reply | 1.00 | 0.99 to 1.05 |
| A fake SYN | 1.00 | 0.96 to 1.06 |
| A connection | 1.01 | 1.00 to 1.06 |

A connection may thus cost 1% more. That is within this machine's noise, but seven of the eight ratios were above one.

## Over the limit in 0.6.1

The rules for [copies of a SYN](syn-copies.md) had brought the balancer to 739,000 steps on Linux 6.1. One more flag, for [a new balancer in a flood](bugs/new_balancer_in_a_flood_makes_no_offers.md), made 6.1 and 6.12 refuse it, so that it forwarded in threads. Only `make kernels` saw that.

| Attempt | Steps on 6.1 | On 6.12 |
| --- | --- | --- |
| That flag folded into an older one, before the search for former gates | Over the limit | Not tried |
| The search as a global function that the decision calls | Refused: 640 bytes of stack, of 512 | Refused: 608 |
| The search as a global function that runs before the decision. Chosen | 292,000 | 358,000 |

The search now runs for every SYN that leaves the short path, and places it once more. That was not timed. It leaves the gate that it found to be safe, not a flag, so a change of table between the two functions counts as a move.
