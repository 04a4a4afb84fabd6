# Messages have tagged fields, and one function picks their way

## The problem

A 0.5.0 message is its fields in order, and a reader refuses one of another length. So each new field became a new type, and there were 34. One bit of `LookupAnswer` had three meanings.
A gate's checkup was a datagram of its own, which could be lost apart from its answer, so both the balancer and the controller had rules for letting ailments lapse.
Each type also chose its own port and relay. Polls proved the data port, and other messages then went to the control port. That caused
[shut_control_port_stops_resets](bugs/shut_control_port_stops_resets.md) and [muted_balancer_stays_after_restart](bugs/muted_balancer_stays_after_restart.md).

## What tags cost

`experiments/message_codecs.cpp`, on one core of a busy machine, best of 300 runs. Bytes are the body's, and each datagram has 58 more. The tagged answers include a checkup, and the positional ones do not.

| Message | Codec | Bytes | Write, ns | Read, ns | Its MAC, ns |
| --- | --- | --- | --- | --- | --- |
| Poll | positional | 83 | 36 | 51 | 424 |
| Poll | tagged | 66 | 76 | 103 | 424 |
| Answer, 8 claims | positional | 166 | 101 | 142 | 622 |
| Answer, 8 claims | tagged | 173 | 174 | 259 | 625 |
| Answer, 272 claims | positional | 1,222 | 748 | 853 | 2,372 |
| Answer, 272 claims | tagged | 1,232 | 275 | 461 | 2,185 |
| Lookup, IPv4 | positional | 37 | 17 | 10 | 424 |
| Lookup, IPv4 | tagged | 36 | 51 | 101 | 425 |

A balancer pays about 160 ns more for a poll and its answer, beside 1,050 ns for their MACs. A full page is quicker, since its claims are copied in one piece.
A page holds 272 claims where it held 290, because it must fit when every number in the answer is at its widest. So a snapshot takes 7% more pages.
A `Query` has room for 37 such lookups under one MAC. Gates answer any number, but balancers still send one at a time.

## Which types remain

A type is now only what a relay or a queue must tell apart without decoding.

- `Status` took twelve types. A balancer's briefing of a peer, and its report to a controller, are each one datagram where they were four or five. If the parts do not fit, the channel cuts the message between fields.
- `Query` and `Answers` took eleven.
- The four messages about a quorum look like questions, but they would then share a queue with a flood's lookups. They became `Quorum`.
- The checkup is in every answer. That deleted the gate's rule for when to send one and both rules for lapsing. It also lets a new balancer poll the data port first.
- `Knock` keeps its fixed layout, since BPF programs of both releases read it. `SetRequest` and `SetPart` keep theirs, and will go with the set's first format.

Two lists did not fit as lists of tagged structs. `PhoneFound` became two plain lists, and `ServedDoors` names the latest 64 doors instead of 128. A service has at most 32.

## Values that a later release adds

At first an unknown value of an enum made the whole message bad. A later gate with a new health reason would then have been silent to this release's balancers, and its claims lost with its answers.
An enum may now name a stand-in. Three do, each with the value that claims least. `Proof`, `PageKind` and `Role` have none, since any guess could name a wrong owner or spoil the claims. A later release must ask before it sends new ones.

## Telling 0.5.0 from this release

0.5.0's relays check the MAC and sort by the type, and its BPF programs require the first byte to be 1. These options were reasoned from its source, and only the last was built.

| Option | Outcome |
| --- | --- |
| A new format byte, or another MAC | 0.5.0's relays and programs drop it |
| New type numbers | A 0.5.0 relay would pass a poll to the control port, so the poll would prove a way that packets do not take |
| A field in `Hello` | 0.5.0 refuses a `Hello` that is not empty |
| **The low bits of the offer and the session** | 0.5.0 always sets both, and never checks another node's |

An even offer means "I read tags". A stranger gets 0.5.0's form, which is lost in any case and draws a `Hello`, so a link opens in the same one round trip.
An even session means "this body is tagged". One bit for both was not enough: two upgraded nodes that each remembered the other as old would never find out.
It is the session's bit, and not the counter's, so that a node that has gone back cannot accept a tagged body that happens to parse. Only a proven session changes a link back to 0.5.0's form, so a replay cannot.

0.5.0 decodes before it looks at the session, so a node that has gone back drops tagged messages with no `Hello`. It greets most nodes when it starts, but a gate greets no controller, nor a balancer that is cut off from it.
So from the third unanswered poll on, a knock with no pass goes with each. Both releases can decode that. Sending the poll itself in the old form would cost no datagram, but loss would then strip fields between two new nodes.

The first version relayed those knocks as early, and failed the tests that trouble at most doubles the polls and relays (4,419 against 4,000). A relayed knock now waits for twelve unanswered polls.
Direct ones are outside that budget: each poll of a silent gate costs one more datagram of 66 bytes, until the node holds a copy in format 2. No node can go back after that.

A healthy 0.5.0 gate sends a checkup only for a poll on its control port, or for one in 16 that wants no claims. The translation sends such a poll until it has a checkup, and puts that into each answer.
At first only balancers did, and only once. So a new controller could go 16 polls without a gate's release, and a gate that returned to the set was given the sealing that it had when it left.

## One choice of way

`choose_way` takes what the sender wants and what polls have shown. Whatever must arrive goes where polls have arrived, at the sender and at a relay alike.
A lookup's first try still goes to the control port, because a relay's data port shares its queues with floods. Sending it to the data port would save 35 ms while a control port is shut, and was not tried.

Gates and controllers know no paths, so they still answer to control ports. A balancer whose own control port is shut therefore [still makes no lookups](bugs/deaf_balancers_make_no_lookups.md).
To end that, its data port would have to take messages from gates, which its XDP program does not trust.

## What a model tester tried

On a lab of three controllers, balancers and backends unless it says otherwise. Only [old_gate_after_finish](bugs/old_gate_after_finish.md) came of it.

| Trial | Outcome |
| --- | --- |
| 30 random nodes killed and started on the other release, under a second apart, with a rehash each time and 20% loss on UDP 6081 | All 120 connections answered after each |
| A drain and a removal that 0.5.0 began, with one balancer and the draining gate cut off during the finish | The drain's connections lived at 32 s of 35 and were reset at 39 s. The removal was called off, and reset nothing |
| Two gates and a balancer that slept through the finish, an undrain and a forced removal, and woke with no controller up | The undrained backend kept its connections and took new ones. The removed one's were reset once the controllers were back |
| One, two or three controllers that lost their disks while the rest ran 0.5.0 | They went back to format 1, and 0.5.0 opened their disks |
| Up to 8 changes that only a stopped balancer held during a forced finish | All came back with it |
| A finish with 10,000 silent backends | 3.3 s, with every id, state and weight kept |
| A drain of a gate that only one balancer reached, in an ACK flood of 200,000 packets a second | It closed within 2 s of its deadline, and every balancer answered `hover explain` |
