# A cookie opens one connection

## The problem

After a flood a gate takes a cookie on its own, so a copy of a first segment could open its connection again, and the server would read the first message twice. There were three ways.

| The way | How we knew |
| --- | --- |
| The closed socket's grave had been pushed out | 632 in a million seeds. The independent check saw 3 in one trial, with 6,000 connections and 5,000 graves |
| The copy came between an abort and its RST, which makes the grave | Three racing cores showed it within 200 connections |
| The backend had rebooted, and the old cookie passed the new seal | One in 512. The independent check saw 3 in 18 trials |

A fourth fault had the same root. One stamped phone in 512 was "a handshake of mine" to a lookup and a stranger to the program, so it was neither accepted nor reset. After one reboot in 32 that was so for all of them, since both boots gave the same stamp.

## What cannot be done

A spent cookie and one whose handshake the flood has pushed out arrive in the same bytes. A gate cannot remember the second kind, since fakes are unbounded. So it must remember the first, at a bit or more for each connection that opened within a cookie's life,
and any bounded table can be overrun by real connections. It must then accept some copies or refuse some phones. Refusing breaks every lost handshake of a busy backend, and accepting needs a late copy too, so we accept.

## A table of its own

A grave is 32 bytes, four to a row, and is made at the end. A spent cookie needs 4 bytes, so a row holds 31, and it is written as soon as the socket is first seen. Long rows matter more than the count, because a short row overflows by chance.

| Later connections, at the default size | Forgotten as a grave | Forgotten as a spent cookie |
| --- | --- | --- |
| 10,000 | 2 in 100,000 | under 10^-50 |
| 250,000 | 55% | under 10^-17 |
| 500,000 | 95% | 4 in 10^10 |
| 1,000,000 | all | 1 in 2,000 |

These are calculated. A unit test forgets none of 3.5 million at a distance of 500,000. The table adds 8 MB to the 12 that a gate had.

It is not written when the ACK is passed up, since the kernel may drop that, and the phone would be refused for good. An earlier try gave each new socket a grave, which pushed out real ones and doubled the reopenings.

With one row, as the simulation's least layout had, 2 of 100,000 seeds still reopened a connection, after 35 and 45 later ones. That layout exists to make a few SYNs a flood, and a flood spends no cookies, so it now has 16 rows of these.
A gate has at least 1,039. The simulation therefore no longer reaches this limit, and any second accept fails it.

## One opener at a time

A core that has judged a segment can be held up while another opens the socket and the server closes it. So a core takes a turn in the SYN cache before it opens, for 180 ms. That also covers a socket that says nothing
until the gate's process has seen it. The price is that a segment which follows one that the kernel dropped, for a bad checksum or by a firewall's rule, waits for its retransmission.

## Seals that go on from boot to boot

The seal was a hash of the boot and the period, so any two matched by chance. It is now a hash *plus* the period, and the count of periods is kept on disk and jumps at each boot. Two boots then never agree, and one hash checks both periods.

| Option | Verdict |
| --- | --- |
| More bits for the boot in the stamp | Nothing for phones without one, and still a chance |
| Keep the last boot's secret, and avoid cookies that it would accept | Two more hashes for each SYN, for 70 minutes |
| Jump by a fixed step | A disk that is put back at each boot would give every boot the same seals |
| **Jump by 16 to 503 of 1,024, drawn from the boot** | Exact for two reboots. With such a disk, about one reboot in 250 passes all old cookies, where a lost disk passes one cookie in 512 |

The same file tells a gate that it has lost its tables within one boot. It then takes cookies on their own, as after a flood; it used to refuse them.

## A void cookie is proof

A phone that has heard nothing since its SYN-ACK still acknowledges its cookie. If that names this backend, but is spent or has another seal, and the echo is this backend's stamp, the program resets the phone at once.
A stranger has both once in 2^37, which is more than a grave proves. It needs no lookup or quorum, and no difference between the boots' stamps.

Without a stamp there are only the cookie's 14 bits, so such a phone is still not reset until 35 minutes after a flood.

## What it all cost

`hover-lab bench --only backend --beside-gate`, with the gate from before these changes, [the contest](two-phones.md) and [the new mask](cookie.md#later-segments), on an 8-core virtual machine whose rounds vary by a quarter.
In six runs a fake SYN took 0.88 to 1.08 times as long, and a connection 0.91 to 1.20 times. That is too noisy to judge by, so the last run also took the kernel's own timing of the programs, as the mean of nine alternating rounds:

| ns | Before | After |
| --- | --- | --- |
| A fake SYN | 2,046 | 2,111 |
| Each of a connection's five packets in | 1,460 | 1,538 |
| Each of its three out | 1,838 | 1,885 |

That is 2% of a fake SYN's whole cost, and 1% of a connection's.

## A disk that is lost

The count of periods was only on the backend's disk. After a reboot with an empty one and a flood, [11 of 5,000 first messages were read twice](bugs/lost_folder_reads_twice.md).

| Option | Verdict |
| --- | --- |
| Take the count from the wall clock | Two boots within 35 minutes share a period. A finer clock wraps ten bits, and is a chance again |
| Take no cookie on its own for 70 minutes | Every new backend would refuse real phones in a flood |
| Keep it in the backend set | A commit for each boot, and no reboot without a quorum |
| **Hear it from the balancers, which keep it to check cookies** | |

Each poll carries the sealing that its balancer last heard. A gate with no file goes on from the first that it is told, unless it has answered a SYN by then. Controllers poll too, so they do the same, and keep the seals in their [recollection](recollection.md), which needs no commit.
If no node in reach knows them, new ones that are drawn at random pass 2 of 1,024. So the gate then takes [only the cookies that it remembers](overflow.md).

## Cookies that are forgotten

[A test](bugs/forgotten_cookie_read_twice.md) now overruns a small gate's table. We looked again for a way out of "What cannot be done", at least where a copy of the SYN comes too and there is no flood.

| Option | Verdict |
| --- | --- |
| A new seal each time that the table has turned over, so that the SYN's copy gets another cookie | A flood may still come, so each of those seals must stay good for 35 minutes. With k of them a blind ACK passes k times as often |
| The same, with only the last two good | Refuses a real phone that a flood pushed out and that was silent for two turns |
| Open only for a segment that comes twice | The network that made one copy can make two |

None of these was built. At the default size the chance is under one in a billion until 500,000 later connections. A backend that opens under 120 a second never gets that far in a cookie's 70 minutes, and one that opens 4,000 a second
needs a copy older than TCP's two minutes.

## Seals that turn

We had taken those three for all the options, and were wrong. The second fails only for handshakes that were pending at a turn, and until a flood comes the cache lists every one of them.

So the gate now ends a period early whenever an eighth of the table has been replaced, and writes a *reprieve* for each pending handshake into the same table, where no flood reaches. A cookie is void after two turns, by which time one row in 10^9 has forgotten it.
A copy of its SYN gets another cookie after one turn. The gate writes the reprieves again at each eighth, since spent cookies push them out too.

| | Before | After |
| --- | --- | --- |
| A copy of a SYN and first segment, after a million later connections | One in 2,000 opens | None |
| The same after 4 million | Nearly all | None. The seals come round after 250 million, if those open within 35 minutes |
| Seals that a blind ACK may have, of 1,024 | 2 | 2.00003, counting false reprieves |

These are calculated. While a row has lost a handshake, that one's cookie is unknown, so the seals stand still and the first proof applies. For one round of polls after a turn, a handshake without timestamps needs a lookup.
At first only the process held the list of reprieves, and a model tester had a phone reset by restarting it. The list is now in the file of seals too, and a new process also reads the cache.
It is in [a map](overflow.md) as well, since the process and its folder can be lost together.

## Seals that never stop

In 0.6.0 the seals stood still while any row had lost a handshake. We took that for a flood, but [five SYNs of one port](bugs/five_syns_let_a_message_be_read_twice.md) did it too.

| Option | Verdict |
| --- | --- |
| Ignore a flow's loss of its own handshake | Twelve SYNs in one row still stop the gate, and some row overflows by chance at 40 unanswered SYNs a second |
| Stand still only while many rows have lost one | Anybody can send a flood, and a message is then read twice |
| Evict nothing from the cache | One host could shut a backend |
| **Always turn** | A message that is read twice is worse than a refused phone, who knows of it |

So a handshake that the cache and [its overflow](overflow.md) have lost is good for one whole turn at least, which is four connections for each row. These figures are calculated:

| `sizes.backend_connections` | Connections in a turn | A second, over 35 minutes |
| --- | --- | --- |
| 4,000 | 8,000 | 4 |
| 1,000,000, the default | 254,000 | 121 |
| 4,000,000 | 1,004,000 | 478 |

Kestrel's storm of 150,000 connections a second is 83 for each backend, so the default holds one that lasts the whole 35 minutes. [Past that rate a phone can be refused](bugs/turning_seals_reset_a_silent_phone.md).

Turning in a flood needed two more changes, since reprieves live among the spent cookies:

- A full cache would have put 11 reprieves into each row at each turn, and pushed out cookies that were still good. There is now one for every two rows at most, and those that exist come first.
- A reprieve is renewed for 35 minutes, so it would have outlived the record that its cookie was spent. Each turn now erases those of spent cookies.

We first thought that the lab's small gates would not notice. `lab/scenarios/shares/reuse.toml` broke 9 phones, with gates that opened 400 connections a second and turned after about 6,000.
More spent rows alone would be the cheap cure, but a gate of an earlier release works out the rows from the size of the tables that it takes over, and the manual lets an operator go back. So small gates have more rows of every kind.
The lab also sizes the gates of a scenario with a SYN flood by the connections that they will open, as the manual tells an operator to. Fewer rows overflow in its floods as a result.

Not tried: turning only when some row is about to forget. By calculation a turn would last about 1.5 times as long, and the process would have to keep two counts for each row across its restarts.
