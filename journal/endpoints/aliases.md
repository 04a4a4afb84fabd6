# An endpoint is known by a hash of its name

## The problem

Every table, message and record knew a backend by its IPv4 address. A node with a hundred containers has one address.

## The options

| Key | Cost |
| --- | --- |
| The container's own address | It need not have one. Two nodes may both have 172.17.0.2, and Kubernetes gives a pod's to the next within seconds |
| A struct of address and name, everywhere | Nearly every message and map changes, and 0.6.1 must still be spoken until an upgrade is finished |
| The backend's id | It changes if two histories merge, and it is reused |
| **32 bits: a hash of the node and the name, in 224.0.0.0/4** | Two names can collide |

We call those bits an *alias*. No host has a multicast address, so code that only compares or stores members did not change.
Code that sends to one asks the set for its node. The API and the logs turn aliases back into names at their edges.

An alias has 28 bits. With 16,384 records in a set, one new name in 16,000 collides. The controller refuses it and says so, which is
enough for names that a person or a script chooses. Whatever adds pods by itself must try again with a suffix.

## One `Gate` for each endpoint

We planned to split the class into a node's half and a backend's. But only the channel and the exchange of sets belong to the node.
So an endpoint's `Gate` is the same class, and borrows those two from the host's. Every rule about drains, claims and heirs holds for endpoints with no second copy,
and the simulation runs it.

## One poll for a node

A poll of the whole node, with only the changes, would have been a second protocol. Instead the channel packs the messages for one node into
*bundles*, and pollers give a node's endpoints the same turn. That saves sessions, MACs and datagrams. It does not save bytes, or the balancer's work for each backend.
