# Remember what the cache pushes out

## The problem

Once a row of the SYN cache had lost a handshake, a gate took any cookie with a good seal, for 35 minutes. Five open bugs followed from that one rule:

| After a flood | Odds |
| --- | --- |
| [A first message was read twice](bugs/lost_folder_reads_twice.md) by a backend that had lost its disk | 1 in 512 |
| [A crashed backend's phone was taken over](bugs/cookie_matched_by_chance.md) | 1 in 2^23 |
| [A blind ACK opened a socket](bugs/blind_ack_opens_a_socket.md) from a forged address | 1 in 2^23 |
| [A socket skipped a device's first bytes](bugs/repeating_device_skips_bytes.md) | Always, at one offset in 16,381 |
| [A silent phone was refused](bugs/turning_seals_reset_a_silent_phone.md) after two turns of the seals | Always |

We had written that "a gate cannot remember the second kind, since fakes are unbounded". That is true of some flood, but we then acted as if it were true of every flood. At 40 unanswered SYNs a second some row overflows.

## Options

Only the last was built. The figures are calculated.

| Option | Verdict |
| --- | --- |
| Answer no SYN that the gate cannot remember | A trickle of fakes fills the rows for 35 minutes, and shuts the backend |
| Ask the phone before opening | A connected phone without timestamps echoes no number of ours. An old phone and a blind sender answer as a new phone does |
| Never take a cookie on its own | Ends every wrong match. But a large enough flood then refuses each phone whose last ACK is lost, which is far likelier than 1 in 2^23 |
| A Bloom filter of answered SYNs | It never refuses a real phone. But it cannot forget one that has opened, so it cannot vouch for a cookie whose seal is old |
| A larger cache | An earlier release works out the rows from the size of the tables that it takes back, and each row brings graves and spent cookies along |
| Entries of 4 bytes | A stranger matches one of 30 once in 10^7, and there is no room for a time that does not wrap |
| **A second table of 8-byte entries, written only when the cache pushes one out** | |

## The rule

An entry names the flow and the phone's first number by 32 bits, and holds the cookie's seal and offer. It is erased when the socket is seen, or when a RST calls the handshake off.

| A cookie that the cache lacks is | The gate |
| --- | --- |
| in the overflow | opens it, whatever its seal |
| not there, and its row has lost nothing | bounces it |
| not there, and its row has lost a pending entry | goes by the seal, as before |

The row is chosen by flow and first number, so one 5-tuple cannot overrun the row that its own guesses will meet. A stranger matches an entry once in 2^45.

In the last case a gate that has *guessed* its seals refuses the cookie instead, for its first 70 minutes, since one old cookie in 512 would pass and a double read is the worse harm.
We had rejected that because every new backend guesses its seals. But a controller that has no record of the backend's seals shows that it is new, and the refusal now needs a flood of millions as well.

A gate that takes over tables without an overflow, from 0.6.0, goes by the seals for 70 minutes, because the earlier programs kept no record of what they pushed out.

The list of [reprieves](spent-cookies.md#seals-that-turn) lies in the same map, so it outlives the gate's process and folder together.

## What it costs

| `sizes.backend_connections` | Cache | Overflow | Memory |
| --- | --- | --- | --- |
| 4,000 | 22,000 | 570,000 | 4.7 MB |
| 1,000,000, the default | 700,000 | 2,480,000 | 21 MB |

A unit test sends the whole of Kestrel's flood of 2 million to one gate of the default size, and under one row in 1,000 is overrun. Each SYN that pushes another out touches four more cache lines, and each
handshake that ends in a flooded row reads four. We have not timed that. Outside a flood a handshake reads nothing more.

## What is left

A flood of more than about 2 million SYNs *at one gate* within 35 minutes overruns the overflow, and the chances of 1 in 2^23 and the refusal of a silent phone return. Both have marked tests.
Here the old proof holds: with a flood that is long enough, a pending handshake and a stranger with the same numbers leave any bounded memory the same, and neither waiting nor asking tells them apart.
