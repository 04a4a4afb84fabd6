# Two phones on one 5-tuple: ask, and do not guess

## The problem

A NAT gives a 5-tuple to phone A, and then to phone B. Both have a good cookie. A's first segment comes late and takes the socket. B is connected as far as it knows, and neither side's challenge ACKs
end the other, so it hangs. The simulation counted 19 of these in a million seeds, and seed 1714241 failed outright.

The SYN cache used to order the two. An overtaken handshake had to be heard twice, and the latest could replace a socket that had had nothing acknowledged. That fails when a flood has emptied the cache. Worse, a late
copy of A's SYN then makes A the latest, with a right to B's live socket.

## No memory can order them

Take two histories: SYN A, SYN B, a flood, ACK A, ACK B; and the same with the SYNs swapped, in which ACK B is the late one. A gate cannot tell a real SYN from a fake, so a long enough flood leaves any bounded memory the same
after both. The ACKs are the same too, unless the cookie holds the order. The right answers differ. So the order must be in the cookie, or come from the phone.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A fine clock in the cookie | Exact, but the SYNs can be milliseconds apart and a cookie lasts 35 minutes: 21 bits, of a seal that has 10 |
| A clock in the SYN-ACK's stamp | 8 bits, and nothing for phones without timestamps |
| Any good cookie replaces a socket that has proved nothing | One late copy of A's segment then resets B, whose first bytes have been acknowledged and will not come again |
| Challenge every phone that the cache has lost, before opening | A round trip for each in a flood, and memory that the flood attacks |
| **The first to be heard gets the socket, and must answer for it if a rival comes** | |

## The contest

Only a socket that has had no byte acknowledged can be disputed. Any other's phone has heard from it, so a later phone's SYN met the socket and not a cookie.

A rival's segment makes the gate repeat the socket's SYN-ACK, which a connected phone must answer. If the rival is heard again after 0.7 s the gate asks again, and after 1.3 s more the rival wins. Those were 0.3 and 0.6 s, until [Linux's limit on answers](bugs/contest_outruns_phone.md) showed. The contest's name includes the socket's count of
segments, so one packet from its phone ends the contest and nothing has to watch for it. Only a good cookie makes an entry, so a flood cannot push one out.

A live phone now loses its socket only if three packets of a phone that has gone arrive over 2 s, and it answers neither challenge. TCP without timestamps has no nonce that a connected phone would echo, so this is evidence
and not proof. More challenges would shrink the chance, and each doubles B's wait.

| | Before | Now |
| --- | --- | --- |
| B hangs | 20 in a million seeds | none in 270,000 distinct seeds, and it would fail a seed |
| A stray SYN delays a handshake | by 0.5 s | not at all |
| A's late segment delays B, with the cache whole | not at all | by 2 s or more, and the server sees A's connection |
| States of a cached handshake | 5 | 3 |

The simulation challenges a phone once in about 350 seeds. Its three runs were on successive builds: 100,000 seeds from 1,000,001 with [two reopened connections](spent-cookies.md), 120,000 from there with one
removed backend that kept its half-closed sockets (since mended), and 150,000 from 1,200,001 with no failure. At the old rate they would have had about 5 hangs.

## The rival must answer too

A test of what was left, [a phone that loses its signal for 3 s](bugs/silent_phone_loses_contest.md), showed how little that took: the last phone's ACK and two retransmissions, which any TCP sends unasked.

A phone sends a *bare* ACK only in answer to something. So now only a rival's bare ACK draws a challenge. Its data or keepalive draws a question at its own numbers, which a phone that holds the 5-tuple answers within a round trip.
That answer stands after the rival's first bytes, where a cookie cannot be read, so the gate puts the handshake back in its cache as it asks. The simulation passed 5,000 seeds with that.

A live phone can still lose, if it answers nothing while two bare ACKs of the last phone come late, over 0.7 s apart, and a third packet 1.3 s after. That phone sends one for each SYN-ACK that it heard,
and the next is given the 5-tuple 4 s later or by calling the handshake off, so the network must hold two separate packets for seconds.

**No rule ends that for every phone.** Record what a live rival sends until it wins against a dead socket, as it must or it hangs. The same packets, sent earlier and delayed, against a live phone with no signal, are the same to the gate.
Only a number that the gate draws after the socket opened, and that the rival echoes, tells them apart. These were weighed and not built:

| Echo | Why not |
| --- | --- |
| A duplicate SACK of a byte at a random place | Optional in TCP, so its absence proves nothing |
| Never replacing a socket | Hangs the real rival, which the simulation saw in 20 of a million seeds |

## A fresh echo

We first ruled out a timestamp too, since a phone refuses any earlier one afterwards. But one value lies between every SYN-ACK's and every socket's first: the handshake's stamp plus one.
With each challenge the gate now also *hails* the rival with that value, in a bare ACK at the rival's own numbers. A question would not do, since a phone takes no timestamp from a segment before its window.
A packet that still echoes its SYN-ACK cannot win. A live rival waits no longer than before, unless both hails are lost.

A rival whose echo is anything else, as behind a middlebox that rewrites it, is judged as one without timestamps.

## Outliving every late packet

"No rule ends that for every phone" assumed that the gate must decide within seconds. Every late packet of the last phone was sent before the new one had the 5-tuple, so before the contest began.
An answer that comes after any packet's life is therefore as fresh as an echo.

| For a rival that echoes no hail | A live socket is reset | The real rival waits |
| --- | --- | --- |
| It wins after 2 s, as before | If three packets are 4 s late | 2 s |
| It never wins | Never | Until it gives up, after minutes |
| More challenges | If as many packets are late | Longer for each |
| It wins by an answer after 30 s, the life that Linux's TIME_WAIT allows a packet | If a packet lives for over 30 s | Over 30 s |
| **The same, 8 s after the second challenge** | If a packet lives for about 9 s | 13 to 15 s, by Linux's backoff (calculated) |

We built 30 s first. `tests/system/test_rival_behind_nat.py` then failed, since it holds a real rival to 20 s. So the bug is narrowed and not ended, and both the reset and the wait have marked tests.

## A duplicate SACK

We had ruled that echo out because its absence proves nothing. But its presence proves as much as a hail's, and spares the wait to every stack that has it, as Linux does with timestamps off.

Once both challenges have drawn nothing, the gate's question carries four bytes from just before the rival's SYN-ACK. A phone discards them, and names them in a SACK. No packet from before the contest holds that block.

- A FIN would need no payload, but would move a NAT's state.
- Linux does not limit its answers to such a segment, so a rival that names nothing would play ping-pong with the gate. It is asked once in 128 ms.
- The socket's own phone must not take the bytes for its server's. So a rival whose cookie lies within 1 MiB after the socket's, which is one in 4,096, is judged as one without SACKs.

A rival that has agreed to SACKs now has a fast way, so its slow way takes 30 s, which Linux's TIME_WAIT takes for a packet's life. With a Linux phone behind a strict NAT, `test_rival_behind_nat.py` takes 8.9 s with or without timestamps.

For a phone with neither option the proof above stands: its late packets and a live rival's are the same bytes, so each second of safety is a second of waiting.
