# A deterministic simulation, and what it found

## The problem

The lab runs real TCP, but a run takes a minute, uses most of a machine and never repeats. The faults left after it are
coincidences: a gate loses its state while a retransmission is in flight. Finding those takes hundreds of thousands of faults,
and fixing one takes an exact replay.

## Choices

**Small fleets, many seeds.** A seed has at most 13 nodes and 18 s of faults. Each turns on 15%, 40% or all of the kinds of
fault, so some seeds are calm enough for the strict rules to bite. Every fault below came from a short seed. Ten simulated
days at a realistic pace found none: they hold about 9,000 faults, which 600 short seeds also do.

**The real channel and tables.** Stubbing the channel would have hidden fault 3. There are two shortcuts: a cache of Maglev tables by their
active backends, and stand-ins for libsodium's hash and signatures, which [were a third of the time](#what-a-seed-costs).

**Ground truth rides in the packet.** The checker must know whose packet reached a host after real code has reassembled and
rewritten it. The IP identification is lost in reassembly, so the call's number goes in the TCP window, which the gate reads
only on the way out.

**Hangs are judged by tries, not by seconds.** The lab's rule is a wait of 10 s, which a short seed hardly has room for, and
which backoff can pass with no fault in the product. Here a connection fails when it times out four times running while its
backend is up and reachable, whatever else is down. Six of the nine faults showed as a hang and none as a reset, so a
checker for resets alone would have passed them all.

**Sabotage lives in the simulation's shells,** so the product has no testing flag.

## The gate without a copy, and overload

The simulated kernel gives `judge` and `release` a view of its own socket, and `tests/support/gate_programs.hpp` does to bytes what the BPF programs do. The
checkers lost their excuses for lost state, for a closed listener and for the stamp window, and gained rules for budgets, recovery, the quorum's word and resets.

**Overload by a cost for each message.** Small fleets never fill a queue, so a starved process pays up to 100 ms a message, and sockets hold 32 or 256. A process at
1 ms, a hundredth of its speed, is excused nothing.

**Tiny tables in place of big floods.** One row of the SYN cache overflows at nine handshakes, so 60 fakes do. In 100,000 seeds, 251,168 sockets were opened after an overflow and 1.4 M notices lost.

| | Seen in | What happened | Fix |
| --- | --- | --- | --- |
| A | 2 of 4,000 seeds | A lost notice left a connection unclaimed until the next census, 20 s or more, and its phone hung | A lost notice hurries the census |
| B | 2 of about 23,000 | After a reboot a phone without stamps was never reset. The file of hashes left out closing connections: once the FIN had been lost, and once the 5-tuple had been used again | The file holds them too |
| C | 1 of 20,000 | A gate woke to a restarted balancer's backlog and said hello to each datagram. Each hello drew a poll: 117 in a second | One poll answers them all |
| D | 1 of 3,000 | A checkup arrived and the answer after it did not. The counter that lets an ailment lapse was already past its mark, so a healthy backend got no more SYNs from that balancer | A checkup restarts the count |
| E | 5 of 60,000 | The last phone's first segment came seconds late, and its socket shut out the 5-tuple's next phone | The latest handshake replaced it, and now [the gate asks](two-phones.md) |
| F | 1 of 60,000 | **A live connection was reset.** The gate had not opened it, and the one notice that claimed it was lost. Another backend took it for an orphan | Its bucket is claimed too |
| G | 5 of 95,000 | **Live connections were reset.** A balancer had not heard of a new backend, yet held a controller's word that its set was the newest. The word had waited in a socket, or rested on an old read of the store | [The word is dated](resetting-phones.md) |
| H | 1 of 95,000 | A handshake's second segment passed for a cookie, a chance of 2^-22, and the socket skipped 40 bytes | A cookie that the cache lacks, beside another of its flow, had to be heard twice. Now [none can pass](cookie.md#later-segments) |
| I | 1 of 100,000 | A silent socket's notice was lost, so its handshake stayed in the cache, and kept the 5-tuple's next phone from being reset | A lookup clears it |

Seeds also stopped replaying: the claims were released in a hash map's order, which differs from run to run.

We first mended B by storing the file again when a closing entry reopened. The next run found the other way in, and storing every entry is simpler than either. F and G are
of one kind: a proof by absence, "no member claims it", was only as good as its list of members and of claims. The unit tests had a controller that answered at once, so they could not show G.
Three of its five seeds were traced to a stale balancer; the other two were not traced to the end, and it did not come back in 250,000.

**Counted at first, and failures now.** A hang behind a late segment, a connection opened again and an old boot's cookie were excused as the price of bounded memory. [Asking the phone](two-phones.md) and
[a table of spent cookies](spent-cookies.md) removed them. Two drains that ran over were excused too, and no longer are.

**The model's own false alarms:** a connection that opened just after a forced removal; CPU debt that outlasted the starvation; a phone with nothing to send that was owed a reset; two phones' fragments with one
identification; and a checker that took a drain to follow later changes of the deadline. The rule for resets first assumed that only the smallest cache overflows, and failed twice, it seems, in 95,000 seeds that had many floods.
It also gave a gate 2 s to write a connection down, which is too little when its notice is lost and it waits for a census: 2 of 150,000 seeds. It now gives 4 s where notices can be lost.

### What a seed costs

Measured on a busy machine, so trust the ratios.

| | CPU for a seed | |
| --- | --- | --- |
| With libsodium, on one thread | 58 ms | 33% was libsodium |
| With stand-ins, on ten threads | 79 ms | 20 ms of it in the kernel: each balancer's tables were a fresh mapping, whose page faults interrupted every thread |
| And the tables on the heap | 37 ms | The rest is spread thin. The most, 15%, is making and sweeping a balancer's 262,144 claim buckets |

## A million seeds of 0.4.0

Seeds 1,000,001 to 2,000,000 on 3e7201c took 16 machines of 8 cores about 7 minutes. Twelve failed. The product was not changed after them. The checker
was, so the twelve were run again and the million was not: the changes draw no dice and add no rule.

| Seeds | What happened | Verdict |
| --- | --- | --- |
| 1015827, 1258400, 1330905, 1447585, 1948048 | A backend answered a SYN and was removed by force. The 5-tuple's previous backend reset the orphan. The first was added again, and accepted the call while the reset was on its way | The checker's fault: the promise had ended with the forced removal. The first repair missed two seeds, in which a past deadline had already made it forget the SYN-ACK |
| 1206628, 1761609, 1764244 | After a reboot and a SYN flood, a silent phone's old cookie passed by chance | A limit that the guarantees stated and the checker did not know. We first suspected evicted graves, but no socket had closed. It is [since mended](spent-cookies.md) |
| 1263264, 1318156, 1781556 | The gate lost its disk and every balancer and controller restarted, so nobody knew the drain's age and its deadline began again | We took it for a limit and relaxed the rule. It is [since mended](fresh-word.md#two-ways-in-which-a-drain-ran-over), and the rule is back |
| 1714241 | The previous phone's handshake had left the cache, so a late copy of its SYN counted as the newest. Its late first segment then took the socket, and the real phone hung | The product's, and [since mended](two-phones.md) |

## With no excuses left

After the rules stopped excusing floods and drains, about 640,000 seeds of 66cd4be had 19 failures. 150,000 seeds of a slightly earlier build had shown none, so that was too few.
Six were four faults in the product, of which one reset a live connection. Eight were the checker's. **Five still fail.** The 640,000 were not run again after the fixes.

| Seeds | What happened | What was done |
| --- | --- | --- |
| 2222273, 2446238 | A starved balancer followed a backend's removal and return within one lookup. The owner's absence from the set counted as its no, so the proof of an orphan was complete, and the 5-tuple's last backend reset a live connection | A lookup proves nothing if a candidate joined after it began |
| 2422749 | A backend was added, which moved another's place in the round of polls behind the round's own. It missed its turn, so a cut to it lasted 4.3 s | Gates that move past the round's place have their turn at once |
| 2251307 | After a flood, a handshake's second segment passed for the cookie of another gate that was asked, while its own was paused. That gate opened a socket, which skipped 40 bytes | Nothing: it is the stated chance of 2^-22. 1,000 seeds put 778 such questions, so 640,000 should see 0.06 to 0.12 |
| 2342667, 2505023 | A 5-tuple's new connection began within 4 steps of 64 KiB of the last one's tracking entry. Its backend crashed, and a packet followed that entry to another gate | Nothing: a chance of 9 in 65,536 for each such reuse, and a gate bounces the packet. The entry must outrank a stamp that has failed, or a rewritten timestamp would strand a live phone |
| 2172012, 2292125 | A server sent a FIN, a deadline then closed its socket, and the notice of that was lost. The end passed for an orderly one, so the claim went, and a phone without stamps that had taken neither the FIN nor the reset was never told | The gate keeps the claim of every socket that it closes itself. A server's own abort after a FIN, with its notice lost, could still do this |
| 2570726 | No gate or balancer heard of a drain for 51 s, and then all three controllers started anew. Only they had known its age, so its 16 s deadline began again | Left failing: no clock is trusted across a restart. The drain ends late, never early |
| 2635369 | A kernel answered a SYN before its gate did. No ACK reached it for 69 s: the gate was paused, the first lookups asked only the table's choice, and then the data port was blocked nearly throughout. The kernel gave up, and the checker still held the call promised | Left failing: promise 1 ends when TCP gives up, and the checker does not model that for a handshake |
| 2050400, 2059527, 2085550, 2193868, 2334528, 2392457, 2455139, 2600989 | The checker was wrong. It cleared its count before it saw what a tick had sent, so a lookup that asked in its last round and was renewed in that tick had the question charged to its successor. The clearing could also hide another lookup's fourth question | Each question is charged to the lookup that asked it, by that lookup's number, and nothing is cleared |
| 2581030 | A gate woke from a pause of 4 s and said hello to each message of its backlog. A starved balancer read the hellos one at a time, between the gate's answers, and polled for each: 50 a second where 10 are usual, outside the spare budget | A hello that its sender's answer has overtaken is ignored |

The simulation cannot stall a process in the middle of a turn, so it missed [a stall that aged a drain](fresh-word.md#a-stall-that-aged-a-drain).

## Faults in the gate that kept a copy

These were in 0.3.0 and before, and the tests named here are at its tag.

The first seven have a test in `tests/unit/fleet_regression_test.cpp`. The last two have only their seeds, 94,241 and 51,476.

| | Seen in | What happened | Fix |
| --- | --- | --- | --- |
| 1 | up to 7 of 2,500 seeds | A draining gate restarted without its state and was polled before it had adopted its sockets. It reported no connections, the controller said "drained", and the deploy rebooted a host with live connections | Sockets that await adoption count |
| 2 | 1 of 2,500 | A SYN reached two backends. The phone vanished, and the 5-tuple's next user landed on the half-open loser. Its RSTs followed the tracking entry to the winner, whose gate took them and whose kernel ignored them, so it could not connect | A RST behind the connection is bounced |
| 3 | 1 of 2,500 | A restarted balancer accepted a delayed answer to its predecessor's poll. The serial was far ahead, so it ignored that healthy gate's answers and took it for dead. The same hole let a message be accepted by two processes | A session's earlier counters are refused |
| 4 | 1 of 20,000 | After a gate lost its state, the kernel's first segment was a retransmission. That counted as the adoption, so the record stayed behind what the phone had been sent, and no ACK ever fitted again | Only a bare ACK after a probe ends an adoption |
| 5 | 1 of 20,000 | A connection was stamped ahead of the clock; then the gate lost its state and stamps were off. Timestamps went backwards, and the phone dropped everything (PAWS), which can last 16 s | The gate learns from the echo what the phone has seen |
| 6 | 1 of 40,000 | The same from an old state file that had missed a spell without stamps. The first fix trusted only echoes that named this backend | Any echo up to the real clock is trusted too |
| 7 | 2 of 100,000 | Fault 3 by another road: the predecessor's poll was late, so its answer was new to the channel. The first fix had closed one way in, not the weakness | A serial that has yet to be used is ignored |
| 8 | 1 of 100,000 | Fault 5 behind a middlebox that added 5 to the echo, so that it named no backend | A gate that is not stamping trusts any echo up to one stamp ahead |
| 9 | 1 of 100,000 | A crashed backend's RST waited in a lookup. The 5-tuple's next user had sequence numbers in the same megabyte, joined that lookup, and took the RST along to its own gate | Packets share a lookup only if their ACKs are close too |

While stamping, the gate must not trust every echo: a middlebox that adds 5 would push the stamp 16 s further ahead with each round
trip. We left the stall that follows from that, since no seed had shown it. It is fault 14 below.

The fuzzers found one: a damaged state file could put 71 in a `bool`. The file now has none.

## A second harvest

With [revival](reviving-handshakes.md) the checker began to hold the fleet to every handshake that a phone believes in. We ran 10,000 seeds, had
one failure, and took the work for done. Ten times as many gave 14. Each round of fixes was followed by more seeds, some of them new:

| Commit | Seeds | Failed | In promise 3's window | The others |
| --- | --- | --- | --- | --- |
| `5a9ac09` | 1 to 100,000 | 14 | 2 | 12: faults 10 to 14 |
| `b00cc35` | 1 to 200,000 | 7 | 4 | 3: faults 15 to 17 |
| `13da1a6` | 1 to 400,000 | 13 | 10 | 3: faults 18 to 20 |
| `639391b` | 200,001 to 600,000 | 12 | 11 | 1, left |
| `0a74b44` | 600,001 to 1,000,000 | 13 | 10 | 2 stalls, left, and 1 of the model's |
| `395df2c` | 1,000,001 to 1,270,000 | 6 | 3 | 2 of fault 21, and 1 left |

A fix changes the course of a seed, so a seed that passes afterwards proves little. Each fault has a unit test that failed before its fix.

| | Seeds | What happened | Fix |
| --- | --- | --- | --- |
| 10 | 17636 and three more | A record holds two SYN-ACKs. The phone's second segment showed that it had taken the first, and the gate dismissed the other's socket, but noted nothing. A third copy of the SYN then pushed the first out | Any segment settles the choice |
| 11 | 44739, 45516 | A stray SYN had to come twice to end a handshake, and the network made the second | It must come again 500 ms later |
| 12 | 81596 | Stamps were switched on between two SYN-ACKs of a cookie's rival, and the cookie's echo lost its options | They are kept with stamps off too |
| 13 | 11480 | The earlier of two SYN-ACKs was always taken for a cookie. It was a socket that had expired | It is revived, if both agreed to the same options |
| 14 | 21806 and three more | A shifted echo put the stamp one step ahead of the clock, and an old state file forgot that | The gate follows any echo, but only as far as the next stamp after the clock |
| 15 | 198312 | **A drain was reported finished, and the host rebooted, under a new connection.** A record is made from the SYN-ACK, and the poll came between the SYN and that | A draining gate counts a handshake for 400 ms after its last SYN, pauses aside |
| 16 | 160855 | The kernel sent a cookie, and then opened the 5-tuple for its last user's late ACK. The phone took the cookie and hung | That SYN-ACK is withheld |
| 17 | 110579 | A stray SYN's socket was dismissed, but its challenge ACK was still queued, and passed for the connection's first segment | What a dead socket said is withheld |
| 18 | 367981 | Fault 15 by another road: a SYN-ACK that found no record was repeated a second later | A drained gate lets no SYN-ACK out |
| 19 | 320027 | Fault 17 by another road: our fix applied only after a dismissal | It applies to every handshake |
| 20 | 284586 | A paused gate read four SYN-ACKs at once, and took the handshake for new. Its socket had expired | After a repeated SYN-ACK the gate asks the kernel |
| 21 | 1153904, 1162101 | The new user of a 5-tuple drew a number within 64 KB of the last, whose late RST then ended its handshake | Only an exact RST does |

As with faults 3 and 7, twice we closed one way in and not the weakness. Fault 18's fix states the rule, that empty is final, and would have
been the right first fix. Most of these come from one fact: the gate reads the kernel's answer some time after it gave the question, and
meanwhile gives it others.

Left: in 492399 a gate with stamps off followed a shifted echo past the next stamp, and was restarted from an old file as stamps went on again. To follow that echo
it would have to go two steps ahead, and each step allows another. The stall ends when the clock catches up.

The two stalls at `0a74b44` are the same kind: a middlebox hid the echo, and the gate had lost its state while ahead of the clock.

In 1004556 every balancer was dead and every controller frozen when a drained host rebooted. Balancers came back with empty disks, and fetched the older
set from other gates. Nothing that ran knew of the drain. The gate could keep its standing across a reboot, but an empty disk would do the same harm.

Each round still found something new, about once in 100,000 seeds, so more are likely.

**One that the simulation missed.** [The independent check](independent-check.md) lost 111 handshakes, in two bunches exactly 60 s apart. A cookie's
minute had turned between a SYN and its repeat, and a third SYN had made a socket, all before the phone's first ACK arrived. Fault 10's fix needed that ACK.

| Option | Outcome |
| --- | --- |
| Withhold a third number | not built: a phone that lost the first two would get no answer for 15 minutes |
| Rewrite later SYN-ACKs to the first number | not built: a cookie and a socket can agree to different options, and the ACK would not say which it took |
| Keep earlier numbers, with their options, in a small table beside the records | chosen. A restart forgets it, and leaves two numbers. We first let it replace fault 13's "same options" bit too, and a review showed that only the bit outlives a restart |

We blamed the model's cookies, whose minute never turned in a short seed, and made it turn. The old gate still passed 50,000 seeds with that, but for
promise 3's window. The model's round trips are under a second, so three SYNs are rarely in flight. Only a unit test and the independent check hold this one.

The seeds in promise 3's window were left failing. The checker could excuse them as it does a middlebox, but they are few, and show that the window is real.

## Services, and moved sockets

The simulation had one service and one pool while model testers found a hundred bugs in the rest. `--services` and `--moves` add what it lacked.

| Choice | Options | Why |
| --- | --- | --- |
| Where the new operations run | In a share of all seeds, or under a flag | A flag. Every earlier seed keeps its story, which the fingerprint of the first 100 confirmed |
| What a checker may demand while a change spreads | Exact states, or every value that may be in force | The second. `History` keeps each value from its request until the next is acknowledged, and a node that has been in touch for 3 s must go by one of those |
| A list, beside changes to single backends | Model their interleavings, or wait | It waits. The real programs' tests cover a list that races with a change |
| Blocks that expire | | Left out, since simulated clocks are years apart |

| First failures | Seeds | Whose fault |
| --- | --- | --- |
| A moved socket's phone is reset | 9 of 100 | The model's. The real programs drop that reset in BPF code, which the simulation does not run |
| A phone hangs while its socket is away | 6 of 400 | The checker's |
| Shares are far off just after a cap is lifted | 4 of 400 | A limit that the manual had not stated: weights by load take up to 17 s to be renewed. The check now waits for them if any backend still has a cap |
| A restored socket exceeds a cap, a moved one is accepted twice, or one outlasts its deadline | 23 of 1,200 | The gate's |
| A balancer that starts keeps fetching from a gate that has no blocks | 1 of 300 | [The fetcher's](bugs/block_stops_gates_relaying.md) |

6,000 new seeds with one service found [a balancer that left for a loss that had ended](bugs/burst_of_loss_takes_a_balancer_out.md), three times, and one fault of the model's:
a controller's question that was put an instant before its link healed waited out all of its 3 s. TCP sends its SYN again after 1 s, and the model now does too.

## Faults in the first simulation

Four false alarms were the model's own: a restart too quick for the survey to see, a gracefully stopped balancer that was never
started again because it was paused at the time, a listener that refused a handshake and then accepted a copy of its ACK, and an operator who believed "drained" from a controller that was cut off
from the store. The API reads through the store first, so the model now insists on a controller that has the change.

## Not explained

Two packets in 40,000 seeds reached another gate with no rewritten timestamp, while their own backend was up. A tracking entry
matches a reused 5-tuple's new sequence number 9 times in 65,536 (calculated), which would do it, as would fault 9, but they were not traced.

On 39d4018, 5 of the 164,000 seeds from 5,000,001 failed. None broke a promise to a phone, and none is fixed.

| Seeds | Rule | What is known |
| --- | --- | --- |
| 5002191, 5032088, 5109550, 5141153 | A balancer keeps a detour | In each, a gate's process was killed within 0.2 s of the faults' end. A balancer keeps its last way to a silent gate on purpose, so the rule may be too strict. That is by reading only |
| 5049986 | A balancer sent 326 polls and relays in 5 s, where 300 are allowed | Not traced |
