# Reviving a handshake that the kernel has given up

> This is about the gate of 0.3.0, whose code is at commit 5bf14ee. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

A phone that has a SYN-ACK is connected, as far as it knows. In a SYN flood Linux gives a handshake 7 s, so one outage of a gate or
two of balancers are enough for it to forget, and the phone's next segment draws a RST.

The [independent check](independent-check.md) lost 150 handshakes in 32 trials, 144 of them in this way, and it was the one breach in
each of the last three trials that failed. An overloaded dense backend lost 34 more. We had documented it as a limit, and had
[kept the kernel waiting](overload.md) for a few. That cannot work while the gate is down, and its 32 places filled with handshakes
whose phones had gone to another backend.

## Options

The gate's record has both sequence numbers. What it lacks is a way to make the kernel choose the same one again.

| Option | Verdict |
| --- | --- |
| Repeat the SYN, and translate between the two numbers for the connection's life | It is state that the kernel cannot give back, so a gate that lost its file would break an accepted connection. SACK blocks and both shortcuts would need it too |
| `tcp_syncookies=2`, so that there is nothing to forget | Two minutes only. Every phone without timestamps loses SACK and window scaling, flood or not |
| Forge a cookie that equals the old number | A cookie depends on the phone's number too, which cannot change |
| `bpf_sk_assign_tcp_reqsk` | Made for this, but it needs Linux 6.9 and a BPF program on the path, which a gate without `--interface` has not |
| Make up a TIME_WAIT socket, and repeat the SYN | Chosen |

Only the last was built. When a SYN ends a TIME_WAIT, Linux answers with the old connection's next number plus 65,537, and skips the
limit on its SYN queue. The gate makes a socket in repair mode at the right number, shuts it down, hands the kernel the FIN, and then
the SYN. The phone's own segment finishes the handshake. Nothing of this outlives that moment.

It costs 62 to 109 µs (five rounds of 3,000, on one core of a shared machine, with the accept), flat up to 15,000 open sockets. Only an
exact ACK that is over a second late, or follows a repeated SYN-ACK, pays it, so a flood of fake addresses never does.

The SYN's options are needed again, and the record is made from the SYN-ACK. A small table holds each SYN's offer until then. The
offer packs into 16 bits, which stand where the window will, so the state file's format did not change.

## Wrong guesses

**That every Linux does this.** The formula is decades old, and the first test passed on 7.3. On Debian's 6.1 the answer was a fresh number:
the kernel works it out, and then clears it on the way to the listener. That was mended in 6.10. On such a
kernel a revival would also have spoiled a good cookie. So the gate asks the version, and a unit test holds that against what the running
kernel does. It passes on 6.1, 6.12 and 7.3. Older kernels get what they had before.

**That a check at the next tick is soon enough.** A handshake may be revived only if the kernel never took its ACK, or a server would see one
connection twice. The gate first learned that up to 100 ms after delivering the ACK. A test with a full accept queue failed at once: phone and
kernel both count in whole seconds from the same SYN, so their timers fire together. A late ACK is now handed over and asked about in one step.

**That the kernel's ACK of the made-up FIN would reach the gate first.** The connection was lent to the shortcut at once, and phones were sent that ACK.
It is harmless, but the check saw it. The record now stays a handshake until the kernel has spoken.

## Two more ways to lose one

The simulation had promised nothing until a server accepted. It now promises from the phone's SYN-ACK on, unless the gate loses its state, the listener
closes or a deadline passes. With revival off, 3 of 3,000 seeds then fail. With it on, 2 of 10,000 still did, and the independent check found another fault.
Both need a cookie, of which the kernel keeps nothing, so that it answers any other SYN afresh.

| Fault | Found by | Now |
| --- | --- | --- |
| A delayed SYN of the 5-tuple's last user replaced the record, and the phone hung | seeds 4835 and 5797 | A different SYN must come twice. The first draws an ACK at the old numbers, as it would from a socket |
| The phone's repeated SYN crossed the cookie and made a socket. The cookie's ACK met that socket before the gate had read its SYN-ACK, and its RST left | the independent check: 29 of 26,370 phones, at a round trip of 1,015 ms in a flood | The gate resets the rival socket, withholds its RST, and asks for the ACK again |

## Left

- A gate that has lost its state does not know the phone's segment size or window scale, and a wrong guess would make the connection crawl. It keeps the
  kernel waiting instead, which a flood defeats: one trial that combined the two lost 72 handshakes.
- If the server was restarted with another receive buffer, the kernel may choose another window scale than the phone was told. That costs speed, not bytes.
- A flood's records now last 15 minutes and not two, so a drain soon after one runs to its deadline.
