# A node reuses its own ids

## The problem

An id whose holder vanished [rests for hours](../id-reuse.md), so that a late packet meets no stranger. Pods come and go far faster than hosts, and a trial ran out of ids after 16,000.

## The decision

A new endpoint takes the id that has been free longest among those that its own node last had, if that has rested for a minute. Otherwise it gets one as a host would.

A late packet with that id reaches the node that it would have reached anyway. The gate there has no such connection, so it bounces the packet, and no server sees it.
A node thus holds as many ids as it has endpoints, and a minute's turnover more.

## The trap

A cookie names an id and is good for 35 minutes. So the last ACK of a handshake with the former endpoint would have opened a connection at the new one.
The controller therefore hands the former endpoint's sealing on to the id's next holder, which takes it up as a host's new boot does, and so refuses those cookies.

## What it costs

The late packet does enter the new container's namespace, where a capture would show it.

The simulation's checker excuses just one thing: a packet for an endpoint that the host's own gate takes, as it must after a reboot, when there is no door yet.
It would fail on a packet that reached a neighbour's gate. Its endpoints keep their names, so it hardly tries the reuse of ids.

## Measured

`FiftyThousandComeAndGoInAnHourAndNoIdChangesItsNode` keeps 1,000 endpoints on 50 nodes, and removes each by force. It uses 2,000 ids. It runs the store's real edits, but no gates or packets.
`test_late_packets_open_nothing_at_the_next_holder_of_an_id` has those, for one id.
