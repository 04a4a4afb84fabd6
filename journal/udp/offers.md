# A datagram is offered, not looked up

For TCP a balancer holds a packet, asks the gates that claim it, and sends it to the one that answers. For UDP it sends the
datagram itself to one gate after another. The label says how good a fit the gate must have, and the gate's programs bounce
whatever falls short.

## Why

| | Lookups | Offers |
| --- | --- | --- |
| Who answers | The gate's process | Its programs, so also while the process restarts |
| The balancer holds | The packet, and a question | Nothing. The label carries the step |
| Trips when the first guess is right, as it nearly always is | Three | One |
| New messages | A question with an ID, and its answer | None |

A TCP lookup must compare answers, since a grave or an old entry may rival a live socket. Here the ranks are few and
known beforehand, so asking for the best first gives the same result.

## What the packet path does

A tracked flow goes to its gate with a demand for a sure fit. So a tracking entry is only a guess, and when a NAT gives
one client's port to another, the datagram bounces and the search starts. That is why the balancer need not read the ID of
a tracked flow's packets.

An untracked one goes to the control thread if its address or ID is claimed. Otherwise only the Maglev table's gate can
know it. So a flood costs the control thread only its chance matches, and those have a budget. As with TCP, a packet that
comes again has a second budget.

## The order of evidence

- A 4-byte ID, which is what quic-go gives, matches some other connection's by chance. So a fresh address beats it.
- A short header does not give its ID's length. Each gate learns its server's from handshakes and reports it, and a balancer
  tries each length that is in use.
- A short header that nobody knows is dropped. Servers that share a reset key would answer it with a stateless reset.

## Servers that number their IDs

The fleet is told only where the number is. A gate reads its server's from handshakes and claims its hash, so there is no
list to keep right. It ranks as a short ID, since a server that writes none matches by chance. Anyone can copy a number, so
a record that rests on one alone is never proven.

## What it does not do

A bounce ends the search's step, but a loss does not: the client's own retransmission starts again. A plain flow whose gate
has been silent for 10 s is given up, and the table places it afresh.

Before a server's Initial has been claimed, a rehash can take the client's second Initial to another server. Both answer,
and the client picks one. In 100 seeds of `hover-sim --udp` that was 53 datagrams, of 3,223 connections.
