# What a controller keeps beside etcd

Four bugs had one cause: a controller knew something only in memory, and no other node could tell it again after a restart.

| Knowledge | Without it |
| --- | --- |
| A drain's age | [The deadline begins again](bugs/removal_restarts_deadline.md) |
| The ports that a backend has served | [`--wait` passes a build that lacks one](bugs/undrain_wait_forgets_a_port.md) |
| Which listed balancers have ever run | [A drain on an island succeeds](bugs/restart_forgets_island.md) |

Each controller now writes these to the file `recollection`, at most once a second and on a thread of its own. A missing or damaged file is passed over.

No wall clock is read. Within one boot the time since the write is added to an age, and across a reboot nothing is, so an age is never too great. A checksum keeps a
damaged age from cutting a drain short. The file applies only to the first set that the process sees, so a fleet that is founded again cannot inherit a drain's age.

Two options lost:

- **In etcd.** Ages change every second, and would crowd requests out of the log. Earlier releases must also be able to read every record.
- **At the gate.** A dead gate can say nothing, and a new kind of ailment is a message that 0.4.0's nodes cannot decode.

The file alone was not enough for ports: a controller that was killed within a second of seeing one forgot it, and a new disk knows none.
So a controller learns balancers and ports from its peers too, and ages from live gates. A port is forgotten only if all controllers lose it at once.
