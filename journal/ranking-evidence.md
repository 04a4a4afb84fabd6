# Ranking a balancer's evidence

A 5-tuple is used again and again, and its next connection often begins near the last one's sequence number: Linux adds 65,537, and small stacks
repeat theirs. A tracking entry, a grave and a TIME_WAIT all outlive their connection, and 0.4.0 took each for proof.

## The order

`best_lead()` in `src/packet/balancer/decide.hpp` is the one place that ranks a packet's evidence. XDP's short way, the full decision and the control thread all call it.

1. An entry whose connection is known to have foreign timestamps.
2. A stamp, even of a silent gate.
3. Any other entry.

Among a lookup's answers a socket comes first, then a handshake, and last a grave or TIME_WAIT. A gate resets nothing that only an entry brought to it.

## Choices

- **The ACK number in entries.** A bucket is still one cache line, with six ways of 80 bits instead of eight of 64, so the table is a third larger. By calculation, at the
  configured size 3.4% of buckets overflow instead of 2.1%. Squeezing both numbers into the old word would have matched more strangers than the old entry did.
  An entry fits 6 of the ACK's 65,536 steps, so a connection that repeats the last one's sequence number follows its entry once in 11,000, and not always.
- **A RST with no ACK follows no entry.** Its one number cannot tell two connections apart. It costs a lookup.
- **For a silent gate the sequence number alone must do.** The first version always asked for both, and stalled downloads without timestamps while their gate's process was down: an ACK can leap by a whole window,
  and nobody could answer the lookup. That slack let reused ports stray, and [is no longer evidence by itself](loose-entries.md).
- **Reading the entry of every stamped packet** would cost each a cache miss. A bitmap of 32 KiB names the flows that may have a foreign entry, and only those pay.
  It is never cleared, so a balancer that has seen very many such flows pays for most packets until it restarts.
- **A grave's answer** is `half_open` with the spare bit set. A new value would not decode in 0.4.0, whose balancers rank `half_open` last already.
- **Clearing an entry at a SYN** was not done. It helps only on the balancer that sees the SYN, and lets a fake SYN evict.

## Copies of a SYN

When two gates answer copies of one SYN, a Linux NAT follows the second answer and the phone the first. A balancer now *offers* a SYN before it places it, with the label's
evidence set to `tracked`. The gate takes it only if it has that handshake or an open socket, and otherwise bounces it.

- First to the gate that had the same SYN in the last 3 to 4 s. A table of 4 MB remembers that. The first version never forgot, which would have kept a phone's every try on a
  backend that had fallen ill since.
- Otherwise to each gate that claims the 5-tuple. That goes through the control thread, for 2,000 SYNs a second at most; the rest are placed at once.
  A SYN that still comes 4 s later goes by the table. Without that, a new phone that could not hear the old socket's challenge was shut out by a draining backend.

- A SYN that this balancer has not seen also goes to the gates that would have had it before a change of the table or of health in the last 8 s. The former table alone would not do: it knows nothing of health, and a deploy
  replaces it twice. Only a gate that claims the SYN's bucket is tried, as one that has answered it does.

That was 0.5.0. [Copies of a SYN](syn-copies.md) ends most of the cases that it left. Each needs the SYN's backend to have changed between the copies, and the connection not to be claimed yet:

- the copy comes by another balancer, and that lacks the change, or the first was bounced by a full queue, or its slot has moved twice;
- it comes by another balancer within a round of polls of the first, and the gate had not answered a SYN in that bucket for 35 minutes;
- it comes over 4 s after the first, by the same balancer or for a draining gate, or 8 s after the change;
- the first gate's process is down, and the copy comes by another balancer or before the gate's programs have [answered a knock](bugs/new_balancer_dead_gate.md);
- a SYN flood has emptied the table and used up the 2,000.

## Old packets

A balancer that woke forwarded all that it had queued, and so made late copies on a perfect network. Now nothing waits over 1 s for the control thread, 3 s for a lookup, or
2 s in a kernel's queue. TUN devices give no arrival times, and sockets give them by the wall clock, so `QueueAge` bounds the wait from when the queue was last empty or had turned over.
