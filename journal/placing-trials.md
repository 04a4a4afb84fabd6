# Trials of dropping, waiting and asking

## The problem

Several open bugs had only an argument on paper, and most of those assumed that a node must answer at once. So we built the other way for each, and ran it.
`experiments/placing-trials.patch` has them, chosen by `HOVER_TRIAL`. Each figure is from one run on a busy machine, with three balancers and three backends unless it says otherwise. None was kept.

| Trial | For | Its marked test | What it cost |
| --- | --- | --- | --- |
| 1. While a peer and a gate are both unheard, place only a SYN that this balancer first saw 3 s ago | [Two answers across a partition](bugs/syn_copies_meet_two_tables.md) | Passes, if it is allowed the time | With one balancer and one backend dead, all 300 calls took 3 s. Without it none waited |
| 2. Hold a lost gate's copies for 7 s | Round trips of over 3 s | Passes | 14 of 900 calls took 7 s at a crash, where they take 3 |
| 3. Answer only a SYN that comes twice | [A flood that imitates phones](bugs/flood_imitates_addresses.md), and [a scanner that holds a drain](bugs/scanners_syn_holds_a_drain.md) | The first passes. A drain after 30 scans waited for no handshake, against 13 | All 300 calls took 1 s |
| 4. Ask a stamp's gate before following it, unless it is silent | [A rewritten echo](bugs/rewritten_echo_strays.md) | Passes | In `one-drain.toml` at a fiftieth, 3,608 lookups against 81, and none of 1,503 moved connections went without one |
| 5. Ask before following any entry, unless its gate is silent | [A stale entry](bugs/stale_entries_never_end.md) | Still fails, since it wants the packet delivered at once | A lookup for each packet without a stamp, and four other unit tests failed |
| 6. Eight times the room for lookups | Moves that come faster than answers | Passes | 84 MB more for held packets, and no more lookups a second |
| 7. Never take a cookie that the gate has forgotten | [A blind ACK](bugs/blind_ack_opens_a_socket.md), and [a cookie that matches by chance](bugs/cookie_matched_by_chance.md) | The first passes. The second was not run | Two tests of real phones failed: after a flood, and after an upgrade from 0.6.0 |

The seventh is not in the patch. It is one line of `find_finish`, which takes only `Recall::kept`.

## Why none was kept

1. A side of a partition cannot tell it from a lost zone, and both sides must wait, or the one whose own gate is the table's choice answers at once. So every new client of the fleet would wait 3 s for as long as a balancer and a backend are both down. It also holds only if a flow moves once.
2. Any limit leaves a longer round trip, and the next after 7 s is 15, which breaks the promise of 10 s.
3. It ends nothing: a flood or a scanner that sends each SYN twice gets the old behaviour. And a scanner is no flood, so the wait could not be kept for floods.
4. At the target's size a lost balancer moves a million connections, and each of the others would need a lookup and an entry for all of its part. Every stamped connection would also stall from the death of its gate's process until that is noticed. That is a lot to pay for one bounced packet in 9,300 moves of a rewritten connection.
5. A flow gets 32 lookups a second, so no download without timestamps would work. Asking less often leaves a window, which only the sweep's 25 s could be traded against.
6. It moves the burst that is lost from 32,768 flows to 262,144, and a held packet is dropped after 3 s in any case. The cure is faster lookups.
7. It turns a chance of one in 2^23 into a certain refusal of each phone that is unheard while 3 million SYNs come. With tables from 0.6.0, which have no overflow, it takes far fewer. Gates that have guessed their seals already do this, since their chance is one in 512.
