# One table of a gate's connections, and one log

## The problem

A gate's process listed its connections three times: by hash for their states, by claim for the balancers, and by line for the heirs. Only the heirs' list read the sockets, so the claims could not carry numbers.
And the claims heard that a socket had gone only from two socket dumps in a row, 20 s to 5 minutes apart.

## The design

`ConnectionTable` has a line for each connection, one B-tree from hash to line, and one log. `Claims` decides what is listed, and `SocketReader` reads the kernel for it.
A record of the log names the line, for the heirs, and holds the claim's key and rough numbers, for the balancers. So a poll reads the log straight through, and searches nothing.

| Question | Options | Choice |
| --- | --- | --- |
| What a page says | How a claim stands now, as before, so that it can be applied twice | No. A balancer's cell has only 18 bits of fingerprint, so two connections of one gate look alike once in about 40,000. Releasing one would have taken the other's claim, and hung its client at its next move |
| | Have the gate merge those that look alike | No. That depends on each balancer's size, and costs a search for each change and each balancer |
| | **Count claims, and give each change exactly once** | A snapshot goes in the order of the hashes. A page first gives the changes to the part that has been sent, and only then the next part |
| A new connection's numbers | A second record after the first | The first is filled in if no balancer has read it yet. Sockets are read before each poll is answered, so that is nearly always |
| Renewing | At each change, as for the heirs | No: every balancer would hear of every message |
| | **At half the claim's reach, and not while it moves by more than that between readings** | A chat at 1 kB/s is renewed once a minute, and a download never until it ends |
| Claims of buckets, and keys that are no socket's | Lines of their own | No: a flood would add 262,144 lines for the heirs to pass over. They are in the B-tree only |

A reading that finds no socket ends the claim at once, unless a dump is under way. That dump may have listed the socket before it went, and only the entry can tell that this is old news. So it is read again afterwards.
A socket in TIME_WAIT keeps its claim, without numbers, since its client may send its FIN again by another balancer.

## Balancers of 0.6.1

They get their pages from the same table and log (`src/gate/upgrade/short_pages.cpp`). Their 31-bit claim is a prefix of the hash, so the B-tree answers whether it is still held.
They ask for an outline and for packed claims, but have always taken a plain snapshot too, so neither writer was kept. It is settled by one field of each poll, and needs no level.

## Not done

- The file `opened` is still written from the table whole, with additions between, and not from the log.
- Dumps still run every 20 s to 5 minutes. The end of TIME_WAIT has no event, and the reader's sweep covers only 5,000 lines a second.
- Heirs still get an amendment for every change of the numbers.
