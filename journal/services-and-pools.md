# Services that share one set of backends

## The problem

A second address needed a second fleet, and a pool was whoever listened. Format 2 was laid out for each service to have its own members and ids, but balancers and gates read only the default service.

## The options

| Option | Verdict |
| --- | --- |
| Each service has its own members and ids | Not built, beyond the records. Polls, paths, claims, wills, drains and the notary all go by a backend's id, and each would have needed a second key. It is the only way to 20,000 backends, or to a drain for one of a host's services |
| Backends and ids stay the fleet's, and a backend is in several pools | Not built. A gate counts its host's connections, so load could not be levelled in pools that overlap |
| The same, with one pool for each backend | Chosen. A host still serves many services, since many can name its pool |

The choice was made by reading the code, and only the last was measured. The records can still hold members under any service, so the first option needs no new format.

It cost one thing that had been built. A gate fetched only its own services, and now fetches all of them, since it may be the heir of any backend. The index of services by member is deleted.

## Who times a removal

A backend's gate times its drain, and asks a quorum before it closes anything. For a service, every gate would have had to do that for each one.
Instead the controllers time it, and commit that the deadline has passed. That commit is the quorum's word, and gates obey it with no further question.
The cost is that a removal cannot end early when the service is empty.

A service that is merely missing from a set resets nothing, because the store may have lost it.

## Two histories, one address

Two lost histories can give one address and port to two services. The first version let the earlier name keep it. That could undo the later request, so the dates now decide, and `hover status` says `CLASH`.

## Careless lists

A model tester found four ways in which `hover apply` cost a service its clients, all without `--force`.

| The list | What it did | What it does now |
| --- | --- | --- |
| Left out a service | Removed it | It is refused |
| Held one team's service and backends, under `--pool` | Removed the other teams' services | It leaves them alone |
| Had wrong addresses for all of a small service's backends | Removed the real ones, since they were under half of the fleet | It is refused, because the rule counts each service too |
| Named no pool for a service | Sent its clients to the default pool | The split stays |

## Speed

`control_speed.py wide 16000 2 10` has real controllers, etcd and two real balancers, with 16,000 backends in 1,000 services and no gates. [The manual](../docs/scale.md#changes-to-many-services) has its figures.
Controllers and balancers still copy a flat view of all backends for each change. That copy and `GateWatch::set_backends` were 5 to 10% of their profile, and no one function was over 3%.
