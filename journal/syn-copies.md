# Copies of a SYN

## The problem

If two backends answer copies of one SYN, a Linux NAT follows the second answer and the phone the first, and about half of those connections hang.
0.5.0 [offers a SYN](ranking-evidence.md#copies-of-a-syn) to the gates that may have had it, and listed five cases that this misses. None had a test. Two now have:

| The copy comes by another balancer, and | Phones of 40 answered twice: 0.5.0 | Now |
| --- | --- | --- |
| that balancer lacks an undrain | 21 | 0 |
| the slot has moved twice | 11 | 0 |

## Options

| Option | Verdict |
| --- | --- |
| Give every backend the same cookie for one SYN | The cookie must name its backend, or two would accept the ACK |
| Move slots only once every balancer has the change | A drain cannot wait, and one cut-off balancer would hold up every change |
| Tell all balancers where each SYN went | 96 messages for each SYN, and a flood multiplies them |
| Let the slot's former gate be the witness | Chosen |

Both copies pass the former gate: the newer balancer offers the SYN there, and the older one places it there. So the gate remembers for 4 s each SYN that it has bounced, and by which balancer (`src/packet/gate/handshake/passed_syns.hpp`).
It drops a copy from any other balancer, unless both only offered it. That also covers a SYN that a full queue or a draining gate bounced, and makes it safe to [pass SYNs on](shares-and-reuse.md) for the shares' sake.

Bouncing the copy would not do, since a balancer with another table would place it on a third backend. Dropping costs a phone up to 4 s, if its first answer was lost and its balancer changed between the tries.

Two smaller changes go with it:

- 0.5.0 offered a SYN only to a gate that claimed its bucket, which it learns a poll late. Now it offers regardless until the change has spread: for a round of polls, and while any peer was last heard with an older table.
  A busy fleet claims every bucket, so this adds offers only to quiet ones.
- A slot remembers two former owners, for 4 MB more.

Our first test of a slot that moves twice used two undrains, and passed on 0.5.0. An undrain also opens doors, which makes a balancer try three slots, and among three backends that finds every one. Weights move slots alone.

## What cannot be fixed

Cut the fleet in two, with a balancer and a backend on each side, and let the router send one copy to each. Each side sees exactly what it would see if the other had crashed and the SYN were new.
In that case it must answer, since a cut-off balancer goes on serving new phones (promise 4). So both answer. The marked test does this.

Bounded memory and time leave these, each of which also needs the SYN's place to change between the copies:

- the former gate's process has just restarted, or it runs 0.5.0;
- the copy comes over 4 s after the first, or a balancer lacks a change for over 8 s, or the slot has moved three times in 8 s;
- a flood that repeats its SYNs has [used up the offers](#in-a-flood), or has pushed the mark out. The gate has 32,768 cells, so at 2,000 bounces a second a mark was lost within a second once in 17. [It now has rows of four](bugs/remembered_syns_collide.md), and that is once in 8,000.

A copy matters only if the first answer reaches the phone, so that answer must take longer than the phone's timeout of 1 s, or the network must duplicate the SYN. Suppose that 1% of handshakes do.
At 150,000 a second, a rehash of one balancer in 96 then splits the copies of 16 SYNs. If the two balancers disagree about a third of the backends just then, 5 are answered twice, and about half of those that are behind such a NAT hang.

## A gate that falls silent

We had listed a silent gate among the cases that cannot be fixed. But nothing obliges a balancer to place a SYN at once: it can drop it, and the phone sends it again.
[One cut of 3 s](bugs/short_cut_lets_two_backends_answer.md) broke a third of the slow phones that were dialling.

| Option | Verdict |
| --- | --- |
| Drop only the copies of SYNs that this balancer sent there | Needed, but misses a copy that comes by another balancer. That broke 25 of 90 when a balancer crashed too |
| Drop all of that gate's SYNs for 4 s, on every balancer | Complete. But every crash would keep that backend's share of new phones waiting, where the manual has them served elsewhere within 2 s, and tests hold it to that |
| Wait until a quorum has removed the gate | A crashed backend would swallow its share while the controllers are down |
| **Drop known copies, and all of its SYNs only while routers may be moving flows** | Chosen |

A balancer takes routers to be moving flows for 4 s after any balancer has entered or left service, or a peer's greeting is 0.15 s late. Balancers that start within a second of each other do not count.
A known copy waits until 3 to 4 s after the first, which covers round trips of up to 3 s. The others wait until 2 to 3 s after the gate lost its share, which is at least 0.6 s after its fault.

At first the others waited a second longer, and for any of a SYN's recent choices that had fallen silent. In the independent check's storm of faults those waits added up: 48 of 36,378 phones took over 10 s, where 36 may.
A SYN now waits only for the gate that would have had it. Two runs then had 1 of 29,984 and 3 of 37,203.

We killed one backend of three under 300 calls a second, 2,400 in all, with Linux's phones. Each figure is from one run:

| Calls that took | under 0.5 s | 1 s | 2 s | 3 s | 4 s |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 2,325 | 75 | | | |
| Now | 2,322 | | | 8 | 70 |
| 0.6.0, and a balancer crashes too | 2,312 | 88 | | | |
| Now | 2,048 | 116 | 97 | 75 | 64 |

These phones repeat a SYN every second. One that doubles its timeout from the start waits 7 s where these wait 4, as a model tester measured.

That tester also split a service to a new pool and switched the old one off at once. 59 phones waited 7 s, where none waited on 0.6.0: their SYNs had been offered to a dead gate, and the copies then waited for it.
An offered SYN now waits only while routers may be moving flows.

## A finer clock

A phone whose round trip is under 3 s makes its try at 3 s only if its first SYN drew no answer. So the hold need cover only the tries at 1 and 2 s, and now lasts 2.75 to 2.875 s, on a clock of eighths of a second.
It counts from the last copy that a gate in service was sent. [Counting from the first](bugs/late_answer_is_not_followed.md) let a drain split the copies when the first was lost.
So a phone whose second try also goes to a dead gate, before that is found silent, still waits 4 s, or 7 s if it doubles its timeout. The wait for all of a gate's SYNs while flows move now ends after 2 s.

We killed one backend of three under 300 calls a second, 1,800 in all, from phones that try at 0, 1, 3 and 7 s. Each row is one run on a busy machine:

| Calls that took | under 0.5 s | 1 s | 3 s | 7 s |
| --- | --- | --- | --- | --- |
| 0.6.0 | 1,728 | 72 | | |
| With whole seconds | 1,736 | | | 64 |
| Now | 1,731 | | 69 | |
| 0.6.0, and a balancer crashes too | 1,699 | 101 | | |
| With whole seconds | 1,516 | 106 | 133 | 45 |
| Now | 1,524 | 107 | 169 | |

## Asking the peers

A router can move a flow although no balancer has come or gone, as when it changes its seed or hashes IPv6's flow label. If the gate falls silent between the copies, only the balancer that placed the first one knows.

| Option | Verdict |
| --- | --- |
| Drop all of a silent gate's SYNs for 2 s | Its whole share of new phones would wait 1 to 3 s at every crash, and at every restart of a gate |
| Tell the peers of each SYN that went to a gate, once that is silent | It needs a scan of 8 MB for each gate, and races with a peer that notices first |
| **Hold such a SYN, and ask the peers** | |

Each peer says whether it awaits a gate's answer to that SYN (`src/balancer/placement/syn_search.cpp`). One yes drops it, and the last no places it. A peer that is down, or runs 0.6.0, is waited for for 0.1 s.
At first only a peer with a yes replied, so each SYN waited 0.1 s, and three tests of the 2 s in promise 5 failed. The questions have a budget of 10,000 a second, which is 200 SYNs with 48 balancers. Beyond it the SYNs are dropped for those 2 s.

## A balancer that starts

It has no former table, and no memory of [where bounced SYNs went](bugs/restarted_balancer_forgets_passed_syns.md). But a gate that has answered a SYN claims its bucket.
So until it is 6 s old it offers each SYN to those claimants, and holds the SYN if it has only their outlines so far. Staying out of service for that long instead would slow every restart, and leave a fleet of one with no balancer.

## Splits, pools and sizes

A slot's mark says who had it before. That says nothing when [a door's split changes](bugs/split_lets_two_backends_answer.md), and too little when a table changes size: a small pool's table shrinks fourfold at a drain, and one mark then stood for four former slots.
A pool whose last backend was drained had no slots to mark at all.

More marks would have cost the BPF program stack, and still missed a second change. So the packet path only learns that a part of a door's draws, or a pool's size, has changed, and refers those SYNs to the control thread.
That keeps the last four splits and tables whole for 8 s (`src/balancer/placement/former_choices.cpp`). A backend that has changed pool is offered its former slots' SYNs too.

## Gates that are lost

A gate is left to deal with a SYN's copies, unless it is *lost*: silent, removed, or still accepting although it has been drained. We had built the waits and the questions for silence alone, and the other two each got half of them.
`is_lost_to_syns` now decides for all three, for the table's choice, the slot's former gate, a former pool and a table of another size.

A balancer that starts does not know a lost gate's slots. Asking its peers about every SYN would miss a copy that they had dropped. So it stays out of service while a peer says that it has just lost a gate, for 3 s at most, unless it is needed.

## A gate that is overdue

Can a dead backend's clients be served at their second try again? Take a gate that has crashed, and one whose packets to the fleet are cut while its replies still reach the routers. Both were sent a SYN, and neither is heard again.
The second has answered, so the copy must wait. No node can tell them apart, and so a SYN that was *placed* on a dead gate costs 3 s.

But fewer need be placed. From a gate's first missed poll or knock, a new SYN is only offered to it, and placed there when it comes back. A dead gate then cannot have answered, and a live one costs two hops.

| Of 1,800 calls that try at 0, 1, 3 and 7 s, in one run each | 1 s | 3 s |
| --- | --- | --- |
| One backend of three is killed: before | | 75 |
| Now | 39 | 21 |
| A balancer crashes too: before | 145 | 177 |
| Now | 128 | 164 |

`experiments/crash_waits.py` measures that. While a balancer is lost too, its SYNs are unknown, so little is won. In a large fleet only the balancers that have polled the gate gain.

| Not built | Why |
| --- | --- |
| Drop an overdue gate's SYNs | A gate whose process is merely slow would cost each of its clients a second |
| Drop their copies too, so that nobody waits 7 s | In a flood the first was shed, and on a lossy network gates are overdue much of the time |

## In a flood

Fakes used up the offers, and real SYNs were then placed without one. Dropping all of those would shut a drained backend's slots for 8 s with a few thousand fakes a second.
So beyond the budget a moved SYN is dropped once, and gets an offer from a second budget when it comes again. Its mark is kept with those of the lookups that a flood puts off, since every fake writes to the memory of recent SYNs.

At first any SYN beyond the budget was dropped, and unit tests that send a burst of 5,000 just after a change failed. So the budget must have been short for 30 ms.

A flood that sends each SYN twice uses up the second budget as well, and real SYNs then go with no offer. `OffersInAFlood` has a marked case, which passes if the fakes are not repeated.

An offer's bounce used to spend the same budget. A starting balancer, which offers a SYN to about 11 gates in a busy fleet, thus ran out at 180 SYNs a second. Bounces now draw on the 40,000 a second for SYNs that are passed on.

## Counting second answers

`tests/finds/record/answers_check.py` meets one fault with one change, under 400 slow phones a second, and counts every second answer. It found the starting balancer above.

With that mended, 20 rounds of seed 2 without XDP had one second answer among 113,121 SYNs. A balancer had stopped for 1 s, a weight changed meanwhile, and the answer came 0.3 s after its start.
A balancer that had only outlines of the claims [offered SYNs to nobody](bugs/restarted_balancer_forgets_passed_syns.md#it-came-back). That fits, and has been fixed, but we have not repeated the run.

A SYN that was seen to bounce 16 times had met a pool of one crowded gate, which is its choice in every round. That costs only those hops.

`services_check.py` has a real NAT, but needs several runs to meet one such phone.

## A late copy

A copy that comes over 3.6 s after the last goes by the table, and [met the first gate's repeated answer](bugs/repeated_answer_meets_a_second.md). `experiments/late-copy-stays.patch` keeps it with that gate for as long as the gate gets new SYNs.
It passed a unit test of its own and failed another, which expects such a copy to return to the table's choice. It also misses a changed split, and a copy that comes by another balancer. So the gate's repeats were changed instead.

## What is left

The two sides of a partition, as above, which has a marked test. Waiting is no answer there. The partition can last for hours, and a side that dropped the SYNs of every silent gate for that long
would do the same after each crash. We [built and measured](placing-trials.md) a wait for each SYN, and a longer hold for round trips of over 3 s. The other bounds are those of memory and time that are listed above.
