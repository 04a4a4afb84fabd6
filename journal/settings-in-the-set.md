# The settings are written in the set's own entries

## The problem

Every node read the ports, the deadline and the MTU from its own file. A gate whose file had a shorter deadline reset phones
while `backend list` showed nearly an hour left, and one that lacked a new port lost its share of that port's phones.
The settings belong in the signed set. But the set's format is released, in three places:

- A node checks the signature against the digest of the set as *it* encodes it, so one more field fails every check.
- A controller of 0.3.0 exits when it reads a record of another format, or an operation that it does not know.
- Sets pass from node to node, so a new node may get one from an old.

## Options

Only the last was built. The others were worked out far enough to count their special cases.

| Option | What it needs |
| --- | --- |
| A second format, with a second signature for old nodes | New request and part messages. A set that came through an old node lacks the settings, so nodes need a state for "newer, but incomplete". Controllers must hold back the new records until all have upgraded, and can then never go back |
| A signed document beside the set | The same store problem, its own gossip, and a moment in which the set and the settings disagree. A deadline for each drain does not fit one datagram |
| Entries that are no backends | Nothing new on the wire, on disk or in etcd |

The set already holds entries that no node routes to: those of backends that have left. The settings are encoded and cut into
three-byte pieces, each the address 239.x.y.z of an abandoned entry. No release admits a backend at such an address. To 0.3.0 they
are old hosts, which it signs, stores, backs up and passes on. One version covers backends and settings together.

The cost is 15 to 25 of the 16,384 ids, and a format that needs this page. The entry's 64-bit `drain` would hold more, but an
old controller waits for any entry with a drain to confirm it. A controller of 0.3.0 could reuse such an id, but only once
no unused or cleanly removed one is left.

A drain's deadline goes in the drain's id, which old nodes only compare. Polls already carry that id, so they carry the
deadline too. Every drain copies the fleet's deadline in. Otherwise lowering it during a deploy would close at once all that
was draining.

A removed port stays in the settings as carried but not opening. Nobody can know that its last connection has gone while some
gate is silent, so it stays until its place is needed, and giving that up takes `--force`.

## The check

[`experiments/mixed_controllers.py`](experiments/mixed_controllers.py) runs 0.3.0's real controllers and balancer. It upgrades one
controller, adds a port, begins a drain with its own deadline, and rolls back. An old controller then backs up and restores. Last it upgrades
all three and wipes their disks. At each stage the old balancer held the same version as each controller. At the end the port and the
deadline had come back, from that old balancer alone.
