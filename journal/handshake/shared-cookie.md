# One cookie from every gate

## The idea

A second answer to a SYN breaks a NAT only because its number differs. If the SYN has timestamps, the stamp already names the gate. So every gate could give the same cookie, and open a socket only for its own echo, or on a lookup's choice.
That would end the hangs that [offers](../syn-copies.md) cannot, such as those across a partition. It is acceptable only if no client can then get mixed bytes, or have a message read twice.

## The trial

`experiments/shared_cookie.py` plays two gates against real stacks. The second answer comes after the client's first message, and the first gate's reply is 7 s late. Each cell is one run of 20 calls.

| Calls that were served, of 20 | Linux | gVisor | lwIP 2.2.2, timestamps on |
| --- | --- | --- | --- |
| Cookies that differ, and no NAT | 20 | 20 | 20 |
| One cookie; the client speaks first | 20 | 20 | 20 |
| One cookie; the server speaks first | 20 | 20 | 20 |
| One cookie, rewritten echoes, and the flow moves across a partition; the client speaks first | **0: all read twice** | **0: all read twice, and mixed** | **0: all read twice, and mixed** |
| The same; the server speaks first | **0: all opened twice** | **0: all mixed** | **0: all mixed** |

We had expected lwIP to fail, since its parser takes the timestamp of any SYN. But it answers a SYN on an open connection before it parses the options. None of the three echoed the second answer.

## Why it is not adopted

A segment with no usable echo fits both gates, and nothing that the client sends can tell them apart. So one must be chosen, and the two sides of a partition cannot agree on it.

| Way out | Verdict |
| --- | --- |
| Open only for the gate's own echo | Clients behind a middlebox that rewrites or strips echoes could never connect. Today they can |
| Open once every gate that claims the bucket has answered | Such a client waits a round of polls, and for ever while one of those gates is dead |
| Share the cookie only with stacks that we know | The middlebox is the trouble, and the SYN does not show it |

Clients without timestamps need the offers in any case, so nothing could have been deleted. It was not built into the gate, and the script is all that is kept.

## The next idea

Share a cookie only where a SYN now waits: when its former gate has just been lost. The balancer knows that gate's seals, so it can have the new gate *borrow* its cookie.
The borrower opens only for its own echo, and the lender as today. A client with rewritten echoes then reaches the lender or nobody.

That would end the waits of 1 to 3 s after a crash, and the second answers in a partition, for clients with timestamps. It has one hole that we can see: a client whose echo is intact on one segment of its first flight and missing on another, such as a bare keepalive, can open at both. It has not been tried.
