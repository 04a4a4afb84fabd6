# Telling a phone that its connection has gone

## The problem

0.3.0 never reset a phone without a record of its connection. After a backend rebooted, its phones hung for 16 minutes, where plain Linux tells them at their next packet. And a phone that missed an abort's RST was told only for a minute.

A wrong reset is a broken connection, so each way of resetting needs a proof.

## The proofs

| The connection ended | Proof | Who acts |
| --- | --- | --- |
| In this boot, lately | Both of its numbers fit a grave: one stranger in 2^30 | The gate's program, at once |
| Before its phone heard from the socket | [A void cookie and a stamp](spent-cookies.md#a-void-cookie-is-proof): one in 2^37 | The gate's program, at once |
| Otherwise | Evidence that this backend opened it, and that no member has it | The gate's process, on a balancer's word |

Evidence is a stamp, a tracking entry at this balancer or a peer, or the connection's hash in the gate's file `opened`. None is enough alone: a middlebox's timestamp names some member once in 9,300, and a NAT reuses 5-tuples.

## That nobody else has it

A balancer reports such a connection, an orphan, only when all of these hold. Each has a test in `tests/unit/balancer_inquiry_test.cpp`.

| Condition | What it rules out |
| --- | --- |
| Every claimant, the bucket's too, has said no to the question as it now stands | an owner whose answer was lost |
| Every member has given all its claims, to a poll sent after the lookup began. Given [a stamp and its gate's claim](bugs/silent_gate_stops_stamped_resets.md), every member that is not silent | an owner whose claim is on its way |
| The store has held no newer set since then, by a controller's answer to a dated probe | an owner that this balancer has not heard of |
| A stamp, a tracking entry or an exact claim points to the gate that is told | a flood drawing resets |
| No gate is unsure, or the evidence is a stamp | a handshake's second segment on a reused 5-tuple |

At first any greeting from a controller with a quorum vouched, as of its arrival. The simulation reset live connections 5 times in 95,000 seeds: the greeting
had waited in a starved balancer's socket, or rested on a read of the store from before a backend was added. Now the answer says how old that read is.

Without those two, one silent member stops such a reset until it answers or is removed. The proofs have 20,000 questions a second, and 5,000 orphans at one balancer, with five claimants each, are reported within 3 s.

## Options for phones without timestamps

| Option | Why not alone |
| --- | --- |
| Put a check in the sequence number | The phone's ACK moves with every byte, and the cookie has no bits to spare |
| The tracking entry | It is on one balancer, which the others [must ask](bugs/new_phones_not_reset_after_reboot.md), and goes when that restarts |
| Keep a rebooted gate's old claims on the balancers | A balancer that starts later lacks them, and 31 bits match one fake in 240 at 9 M connections |
| **The gate writes its hashes to disk, and claims them for an hour after a reboot** | It misses the last moment before a crash, which the tracking entry covers |

The permission is a control message with the packet's headers, and not the packet with a special label. It is authenticated, and if the evidence is wrong no crashed backend's payload has reached another host.

## A trap

A phone's second segment, when its first was lost, fits no socket and no cookie. Every gate says no, and yet a handshake is under way. If an earlier user of that 5-tuple left evidence on another backend, the new phone would be reset. So a gate
answers `unsure` while its SYN cache holds the flow or may have lost it, and that blocks all evidence but a stamp. The cost is that phones without timestamps are not told for 35 minutes after a SYN flood.
