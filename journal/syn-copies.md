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

Both copies pass the former gate: the newer balancer offers the SYN there, and the older one places it there. So the gate remembers for 4 s each SYN that it has bounced, and by which balancer (`src/packet/gate/passed_syns.hpp`).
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

- the former gate is silent, and so witnesses nothing, or its process has just restarted, or it runs 0.5.0;
- the copy comes over 4 s after the first, or a balancer lacks a change for over 8 s, or the slot has moved three times in 8 s;
- a flood has used up the 2,000 offers a second, or pushed the mark out. The gate has 32,768 cells, so at 2,000 bounces a second a mark is lost within a second once in 17, and at Kestrel's few a second once in 10,000.

A copy matters only if the first answer reaches the phone, so that answer must take longer than the phone's timeout of 1 s, or the network must duplicate the SYN. Suppose that 1% of handshakes do.
At 150,000 a second, a rehash of one balancer in 96 then splits the copies of 16 SYNs. If the two balancers disagree about a third of the backends just then, 5 are answered twice, and about half of those that are behind such a NAT hang.
