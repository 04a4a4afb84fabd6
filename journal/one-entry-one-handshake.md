# The SYN cache holds the cookie

## The problem

An entry was one word: 19 bits of the flow, 19 of the phone's first number, a state and a time. Five kinds of bug came of what it left out.

| It lacked | So |
| --- | --- |
| A whole name | [Two handshakes could share it](bugs/syn_row_shared_name.md), and the second was refused |
| The cookie | A repeated SYN could get another number, and any segment of the flow "might be" the handshake's |
| The offer | The same, when a phone dropped ECN from its second SYN |
| Any record of *what* was lost | One eviction made the whole gate take cookies on trust for 35 minutes |
| A way past a spent cookie | A device with a fixed first number was locked out |

## The design

- **Two words.** One has the flow's tag, offer, state and time, and is changed by compare-and-swap. The other has the whole first number and the cookie, and is written while the first shows no state. A reader reads the first again afterwards.
  A segment now finishes a handshake if it acknowledges that very cookie, whichever segment of the first flight it is. The search for "the nearest first number behind" has gone.
- **Losses belong to a row,** which records them before the victim goes. A flow may hold 4 of a row's 11 ways. Its fifth pushes out its own oldest and puts only that flow in doubt, and a drain does not wait for that one.
  By calculation, 60 abandoned SYNs a second now overflow about one row in a million at a time. They kept the whole gate unsure 98% of the time.
- **ECN is not in the cookie,** so dropping it changes no number even after a flood. A handshake that the cache has lost opens without ECN, and ignores congestion marks on its uplink.
- **Generations.** A SYN whose cookie is spent gets the first unspent one of 512, found by bisection, and that is good on its own once the one before is spent. Nothing new is stored. Spent records are keyed by the cookie too, and expire.
- **One answer at a time.** For 4 s after an answer, a SYN from another first number draws a bare ACK, as from Linux. A phone that is really new resets that, and is answered at its next try.
- **One guard for resets.** `may_be_under_way` says whether a RST could reach a phone in mid-handshake: by the cache, or in a row with losses by undoing the cookie's mask and trying the four first numbers within reach.
  One stranger in 130 passes that (1,000 expected in 130,000 by a unit test), where all did. The gate also checks the sum of any segment that it acts on itself.

## Repeats

A repeat that the budget could not pay for was dropped. It now waits, among 65,536 at most, and the youngest handshake goes first. In order of arrival, a phone that came after a flood waited for all its fakes.
A repeat that is answered is refunded, so a real crowd pays its own way and fakes draw no more than the stated budget. After a flood they do draw all of it, 20 a second, until their cookies end.

A phone whose ACK is lost *within* a flood still waits for the fakes that came after it: 145 s behind 2,500, in a unit test. Letting the backlog go at 200 a second once the flood was over greeted 40 such phones in 13 s, but
broke the promised budget, as the independent check found, and was undone. No order can do better within that budget, unless the fakes' options [tell them from the phones](bugs/flood_leaves_phones_unaccepted.md).

## Taking over from 0.4.0

| Option | Verdict |
| --- | --- |
| Keep 0.4.0's cookie | Its mask is the same on every backend, so neighbours' cookies are near each other. The new one's are within 512 KiB in under 200 of 100,000 |
| Share its map, and add one | The cache's rows are what changed |
| Take its cookies on trust for 35 minutes | Every running drain would last to its deadline |
| **Copy its tables, and read both forms of cookie for 35 minutes** | |

The new gate stops the old programs from answering, copies the cache under its old names, and spends the cookie of every grave. Once its own filters are in place it looks again, for what ended meanwhile.
A cookie that 0.4.0 had spent and forgotten is still forgotten, which matters only if that gate was flooded.

Balancers first read both forms always. That doubled the fakes that pass XDP's filter (8 in 20,000, where its test allows 5), so they now do so only once they have met a 0.4.0 gate. Lookups always do.

## What went wrong on the way

- A draining gate first *answered* a repeated SYN that it had cached. 12 of 6,000 seeds called that a new connection on a draining backend, rightly. It now drops the SYN for 4 s, and then bounces it.
- Asking only "does this segment finish a handshake?" before a reset would have reset a phone for one damaged sequence number. The guard goes by the ACK number alone.
- The programs outgrew the stack (688 bytes of 512), so the work on an inbound frame lives in a per-CPU map. Then Linux 6.12 gave up after a million instructions, where 7.3 needed 33,000.
  A branch-free scan of spent cookies and a shorter checksum loop brought that to 724,000, and unrolling the cache's loops to 488,000.
- The simulation was tried with a quarter of its phones starting every call from one number. In 3,000 seeds nothing was accepted twice. Three phones were reset by their own late RST, which fitted the next call exactly, as it would on plain Linux,
  and one stale tracking entry misdirected a packet. The checker cannot tell the first kind from a breach, so that is not in the suite.

## Runs

The simulation passed 6,000 seeds from 1, and 20,000 from 10,001, on builds before the last changes to repeats and orphans. Its `forgetful-boot` sabotage did harm in only about one seed of some thousands, and then in none of the first 2,000.
With faults and changes at their closest it does in 13.

`record_check.py` ran twice for 90 s, on the `wild` network with floods. Neither run had a reset, a stray or a message read twice, and both broke a promise:

| Seed | Calls | Not greeted within 40 s | Not reset |
| --- | --- | --- | --- |
| 7001 | 13,807 | 9 | 2 after a deadline, [since mended](bugs/unaccepted_never_reset.md) by the look of them |
| 7002, on a busy machine | 10,988 | 7 | 8 after a reboot. The four that it listed had dialled within 1.3 s of each other, shortly before the crash |

## Cost

The cache takes 12 MB by default, where it took 4, and a SYN reads three cache lines of it and two of spent cookies. The time was not measured.
