# Whose SYN-ACK is repeated in a flood

## The problem

A client whose last ACK is lost believes that it is connected. If its server speaks first, only a repeated SYN-ACK ends its wait. A gate may repeat 500 at once and 20 a second,
so that it amplifies no flood, and must choose whom to ask. Three tests showed it choosing badly.

| Test | What the gate did | Not greeted: 0.5.0 | Now |
| --- | --- | --- | --- |
| [A restart after 3,000 fakes](bugs/restart_after_flood_never_greets.md) | Left the next process only the latest 2,048 SYNs | 40 of 40, in 45 s | 0 |
| [Copies of a real SYN from two addresses](bugs/flood_imitates_phones.md) | Told SYNs apart by their options alone | 10 of 10, in 36 s | 0 |
| [The same from 20,000 addresses, 5,000 a second](bugs/flood_imitates_addresses.md) | Also ran out of notices, so that its process never heard of the client | 10 of 10, in 15 s | 0 |

## Outliving the process

| Option | Verdict |
| --- | --- |
| A longer ring | Any ring is overrun, and it is in the tables that 0.5.0 takes back |
| Share the 2,048 places fairly among options | Loses a real crowd of over 2,048 |
| A file | Megabytes written each second in a flood, and a gate must outlive its folder |
| **A BPF map of seats, one for each handshake that the process would ask** | |

Only the last was built. A seat is 56 bytes, so the map takes 3.8 MB by default. When all are taken, the oldest of the longest backlog loses its seat. The next process treats every seat as overdue,
ranked by age. After 0.5.0, which has no such map, it reads the ring.

## Telling a client from a fake

A SYN's *look* is its options and one of three kinds of source. Each look has a backlog, and every other turn goes to the shortest.

- **Crowded:** its address has over 32 handshakes unfinished.
- **Familiar:** a handshake from its /20, or IPv6 /40, has finished here. A spoofer cannot finish one from another's network, but [can from its own](bugs/flood_imitates_addresses.md), so a network with 500 handshakes unfinished is struck off. The gate keeps the last 8,192 to 16,384 such networks in 64 KiB.
- **Strange:** the rest.

The programs read the familiar networks too, and have 200 more notices a second for them. In a flood, one overdue familiar handshake goes first in each tick. The budget has not changed.

| Not built | Why |
| --- | --- |
| One repeat for every SYN | It doubles what a flood draws |
| In a flood, answer only a SYN that comes twice | A second for every client, to spare the few whose ACK is lost; and a flood can send twice |
| Hop limits, windows and the order of options | A copy of a real SYN has those too |

**A wrong guess.** The turn that goes first was given to any look that was not a flood's. A flood's own first 32 SYNs from each address are such a look. They slowed the budget's recovery, and a unit test
saw a client that came after the flood asked at 1, 4 and 8 s, and not at 1, 3 and 7.

## What cannot be done

Let N fakes and one client draw their options and addresses from the same distribution, and let the client's ACK be lost. Swapping the client with any fake changes nothing that the gate receives until it asks that one.
So whatever its order, R repeats reach the client with a chance of at most R / (N + 1). In 10 s, R is 700 and a third of the handshakes that finish: 3.5% among 20,000 fakes. Only a budget that grows with the flood does better,
and that is amplification. The client is served as soon as it speaks.
