# One gate, many services

A gate knew one address of each family and sixteen ports. A fleet now has up to 1,024 services, and a backend's pool serves some of them. Listeners and backends change pool while phones are connected, and no such change may break a connection.

These options were compared by reading and by tests of behaviour. Only the last two sections have measurements.

## Where the gate keeps its services

| Option | Verdict |
| --- | --- |
| One gate for each service | Each would need its own device, filters, polls, claims and will, and the filters would run in a row for every packet. |
| Widen the gate's tables | A gate takes over the tables of 0.5.0, and hands them back on a rollback, so their layout is fixed. |
| Every address of the fleet in a BPF hash map | It would tell a service's address from any other. But the simulation runs the same decisions on flat memory, and would need a twin of the map. |
| **A second flat table, for what is not the default service's** | Chosen. The default service's packets never read it, and zeroed memory is a fleet of one service. |

The table (`packet/gate/service_table.hpp`) lists the addresses that the host has and the doors that are open. A door is an address and a port. The table belongs to the programs, so a process that starts with an empty disk still finds every socket, and removes no address.

A flow names the address called in four bytes that used to be padding. The programs of 0.5.0 leave that padding unset in their notices, so the process clears a name that it does not know.

## Packets for an address that the host lacks

A gate used to drop them. That would cost a second for each SYN that reaches a gate just before the news of its service does. So in a fleet of several services such a packet is judged as if the host had no sockets. It bounces, or draws a reset if the gate can prove that the connection ended here. It is never delivered, so the tunnel gives no way in to the host's own addresses.

An heir resets a dead backend's phones from their service's address, whatever pool it is in. Choosing heirs within the pool would have needed no more code, but would leave a pool of one backend with none.

## When an address comes and goes

- A door opens only once the host has its address and the rule for its replies. Otherwise the gate would answer a SYN, and the kernel would then drop the ACK.
- An address that no listener needs stays while a census finds a socket there, and five minutes longer, which is how long a moved socket may be away.
- Giving every host every address would be simpler, but a host that has an address takes its own calls to it. A media server could then never call the chat service.
- Only the stage `closing`, which the controllers sign at a removal's deadline, resets connections. A service that vanishes from the set, as after a lost store, keeps its sockets.

## Moving a service

A model tester moved two services between three pools of one backend each, with a change every second, behind stateful firewalls. One phone at a time dialled, about 20 a second. The machine was overloaded by other work.

| | Runs | Calls | Failed or broken | Waited 1 s for a second SYN |
| --- | --- | --- | --- | --- |
| The split names only the new pool | 2 | 688 and 600 | 0 | 6 and 10 |
| Every split names every pool, at 0% if need be | 1 | 800 | 0 | 0 |

Balancers hear of a split before gates do, so they send SYNs to a pool whose doors are still shut. The first run seemed to show that one service's move delayed the other's phones. That was a mistake of the script, which noted the latest change after the wait. In the second run, all ten were phones of the service that moved.

## What it costs

The verifier of Linux 6.12 refused the first version, since four more bytes in a parsed packet took one program to 528 bytes of stack, of the 512 allowed. Hashing a reply's flow in a function of its own cured that.

The default service's packets pay for two more comparisons of an address. Any other pays for a scan of the host's addresses, of which a pool has at most 32, and one more round of SipHash. Neither cost was timed.

## Under faults

A model tester ran five services on eight backends in three pools, on two busy cores. Some services shared an address, and each phone's port called several.
Meanwhile balancers crashed, gates and backends restarted with kept, empty or old disks, backends were deployed or moved between pools, splits changed, and removals were made and called off.

Five runs of 80 or 90 s recorded 18,595 calls. None got wrong bytes, reached a wrong pool, opened on a draining backend, or ended without a reboot or a forced removal to allow it.
Two without timestamps were never told of a reboot with an empty disk. They had connected just as their backend was killed, which is a known issue. Four took 4 s to connect, each just after a split had named a new pool. That wait was not traced.

The runs had no partitions, and so missed [old_set_closes_a_service](bugs/old_set_closes_a_service.md).
