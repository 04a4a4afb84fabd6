# Resets under overload

## The problem

Overload may make a phone wait. It must not reset one. Yet `million` on a machine too small for it had 238 resets, and
`gate-dense` had 6, and the report could not say who had sent them.

## How we knew

The router now records every RST, and the checker joins the fatal one with what the server saw (`resets_by_cause`). We then
overloaded a few cores on purpose. Each cell is one run.

| Run | Waited over 10 s, before / after the change below | Resets, before / after |
| --- | --- | --- |
| `million --scale 0.3 --engine xdp` on 6 cores | 255,613 / 277,793 | 35 / 0 |
| `gate-dense --scale 0.6` on 8 cores | 478,596 / 359,725 | 10 / 0 |

The later runs also had the [gate's shortcut](gate-shortcut.md), and were about as overloaded.

All 45 were of one kind. The phone had a SYN-ACK, nothing that it sent got through for 63 s, and the server's kernel gave the
handshake up. The next retransmission then drew a RST at exactly the position that the gate had recorded, so it left. An
established connection gets 15 minutes in the same conditions.

We had expected a race in the gate, and the first report seemed to show one: 342 more resets of connections that a server had
accepted. Those listed were on backends being deployed, past their drain's deadline, and were broken only by an earlier wait.
The report now traces only resets that nothing allows.

## Options

| Option | Why not, or why |
| --- | --- |
| Withhold the RST | The phone would hang, which is worse |
| Send the kernel the missing ACK | Every fake SYN would become a connection |
| Open the handshake again when the phone is heard | The kernel picks a new sequence number, which the gate would have to translate for life |
| Raise `tcp_synack_retries` | It is the whole host's, and holds every fake SYN for longer too |
| Repeat the phone's SYN to the kernel | Chosen. Linux restarts the handshake's timer and does not count a try, so the gate picks which handshakes last |

Only the last was built. [`experiments/late_handshake.py`](experiments/late_handshake.py) finishes handshakes after 200 s on
a real kernel, and fails without the change. Each kept handshake holds a place in the listener's backlog and delays the end of a
drain, so there are at most 32, and one more for each 64 connections.

## The silent phone

With a SYN cookie the kernel keeps nothing, so a phone whose ACK was lost and that has nothing to say was never accepted. We had
left that, as Linux does, because a second SYN-ACK would enlarge a flood's reflection. But Linux sends six for any handshake
without a cookie, so five more packets, rationed to 5,000 a second, are no worse than a host that is not flooded.

The gate does not have the options that went into the cookie, so it cannot repeat the SYN-ACK. It sends a keepalive, which an
established phone answers with exactly the ACK that is missing, and any other phone ignores or answers harmlessly.

With half its backlog in use, Linux gives other handshakes up after three tries in 3 s, which one outage can cover. Those get two
keepalives as well. A flood can still cost a real phone its handshake: until its ACK arrives, nothing tells it from a fake.

## What the independent check then found

A gate that had lost its state did not probe sockets in a handshake, since the usual probe draws a RST from them. It waited for the
kernel's next SYN-ACK. After 31 s there is none, and the phone hung. Before that, the gate took the handshake for a new one, began
to keep it too late, and the phone was reset.

| Probe | What a half-open socket does |
| --- | --- |
| A SYN-ACK or ACK | sends a RST with no numbers of its own |
| A SYN | answers, but is destroyed if the number falls in its window |
| A segment with no flags | answers with both numbers, or ignores it if it falls in the window. Chosen |

An inherited handshake now counts as old. With the gate restarted empty at 17 s or 34 s, and ACKs lost for 19 to 90 s, all 14
phones were answered at once. Before, at least three hung, two were reset and one waited 13 s.

Three in 200 were still lost, after restarts late in the 63 s. Linux answers a half-open socket's odd segments twice a second at most, so
the probe used up the answer, and the SYN that followed at once restarted no timer. That SYN now waits a second or two.

A trial that restarted one gate every few seconds, under floods, then lost 12 handshakes. In those that we opened, the gate had been down
for most of the first 7 s, and only 32 inherited handshakes are kept. A starting gate now also asks each one's phone for its ACK at once.

It also saw a phone reset whose SYN had drawn a cookie, and whose repeated SYN had then found room for a socket. The phone answered the
cookie, which the socket refuses, as it would with no gate. On a real kernel our test of this hung. The gate already knew both
sequence numbers, so it now resets that socket in the phone's name, and the phone's next try gets in by the cookie.

## An upload's window

A phone without timestamps needs a lookup when it moves, or retransmits from over 256 KiB back. A lookup held 32 packets, and in
[lossy uploads](review.md) one balancer dropped up to 1,919. The limit was there so that one connection could not take all the room.
Now any lookup may hold 32, and more while under half of the 12 MB is in use.

## Trying to break the shortcut

[`experiments/gate-churn.toml`](experiments/gate-churn.toml) kills, stops or freezes two gates every 0.6 s, with kept, old and
empty disks, under 1% loss and reused 5-tuples. We ran it on both engines, and again with 400 phones sending 20 to 60 kB messages.
Nothing broke. `docs/scenarios.md` at commit 5bf14ee has the other runs.

## Left

`--seed 962389957 --seconds 100 --rtt-ms 200` of the independent check still lost one handshake in its last run. Its gate was killed twice, and was
down for 4.5 of its first 7 s. Two balancers failed in between, and a flood made the kernel give up while the gate was down. More tries in
those 7 s would help, and would enlarge a flood's reflection. The gate later learned to [revive such handshakes](reviving-handshakes.md).
