# What is left to do for endpoints

## For whatever adds pods by itself

- An alias can [collide](aliases.md). Try again under another name when the API says so.
- An endpoint is one member of one pool. A pod behind several Kubernetes services needs those services to name that pool, or members that share a namespace. The latter is not built.
- The gate only enters paths under `--namespaces`. Its unit needs `RestrictNamespaces=net` too. That line has not been tried under a real systemd.
- No network plugin has been run beside a side door.

## Not built

- Endpoints that share the host's namespace.
- A poll of a whole node that carries only changes. Bundles save datagrams, but a balancer still works for each endpoint. Nobody has measured 48 balancers against nodes of 100.
- A server that listens only on its container's own address. The gate looks for a listener on the wildcard or the service's address.
- IPsec for what endpoints send to balancers. `take_from_door` leaves by the node's routes, and not through its kernel's policy.
- A reason for an endpoint whose gate lacks `--namespaces`. It is `silent`.
- Following a change of the node's MTU. `Container::mend_door` would set it, but runs only after a fault.
- Names for aliases in the balancers' metrics, which can show one as `@e1234567`.

## Not tested

- The reuse of ids under faults. One system test sends late packets to a reused id, but the simulation's endpoints keep their names.
- More than four endpoints in use on a node, in any test. One run by hand had 100 on each of two nodes and 6,000 connections. It killed a gate and rehashed, and broke none. The new process served all again within 6 s.
- UDP services.

## Seen once

`hover-sim --seed 170 --endpoints --partition` kept a client waiting over 10 s, and 499 other seeds did not. Its backend was a plain host, its port was reused, and its replies were not relayed.
That fits [a known bug](../bugs/relay_begins_late.md), but we did not prove that it is the same.
