# The operator's procedures, run and interrupted

A model tester ran the procedures of [Deploying](../docs/deploy.md) and [Operations](../docs/operations.md) on e0b2103, on the hosts of `tests/system/hosts.py`. Each ran once unless the table says otherwise.
Meanwhile 50 to 170 MQTT connections talked, idled or came and went, in both families, with and without timestamps. In most runs a writer also changed a weight five times a second, and checked
that each answer's `before` was the weight last acknowledged. *Passed* means that no connection failed and no change was lost. A reboot is a kill with the seal removed, and `systemctl` is the tests' stand-in.

| Procedure | Run as written | Interrupted and run again | Result |
| --- | --- | --- | --- |
| Install, configure, start and check | Yes | *Start the controllers* after one host; the other steps but *Install* and *Start the servers* twice | Passed. A controller that was already running keeps `/run/windhover-bootstrap` for its next start |
| Migrate a running service, and take the gates away | Yes, without step 2's drains | *Start the gates* after one host; step 4 after one filter | Passed |
| Deploy the backends | Yes | Killed at four points, and with a server left stopped | Passed |
| Add a balancer | Yes | No | Passed. Until `fleet.toml` lists it, `doctor` takes it for a gate |
| Retire a backend, and add it again | Yes | `remove --wait` killed; step 4 twice | Passed |
| Upgrade from 0.3.0 | Yes, with `dpkg` for `apt-get` | Paused in each role for a rotation, restores, settings, stamps and a drain | Passed. The longest wait was 1.7 s |
| Upgrade from 0.4.0 | Likewise | Likewise; and each new process killed nine times as it started | Passed |
| Go back to 0.4.0, and upgrade again | Yes, also with replies on a second link | No | Passed. The gate needs `systemctl restart`, where the table has `enable --now`. The filter at priority 6082 stays, and did no harm |
| Go back to 0.3.0, and upgrade again | Yes | The shell block twice, and stopped before the router's line | No connection failed, but [a removed port opens](bugs/way_back_reopens_a_port.md), and [an address that changed meanwhile goes back](bugs/second_upgrade_moves_the_service.md) |
| Upgrade, and take the gates back, behind a stateful firewall | From 0.3.0 and 0.4.0 | No | Passed |
| Rotate the control and signing keys | By reloads and by restarts | Each step after four nodes; with three nodes stopped throughout; with reloads left out | No connection failed, but [`doctor` passes a node that was not reloaded](bugs/doctor_passes_unloaded_keys.md). Phones waited 13.5 s when two gates were stopped throughout |
| Replace the certificate | Yes | After one controller | Passed |
| Replace the authority | Yes | After one restart | Passed. Commands fail until the other two restart |
| Replace a token | Yes | No | Passed. Once `admin` is revoked, commands use `viewer.token` and may only read, until `HOVER_TOKEN` is set |
| Settings: MTU, ports, deadline, a new family | Yes | Each node restarted afterwards, with and without its folder | Passed, also for connections on a removed port |
| Replace the IPv4 address; drop IPv6 and add it again | Yes | No | The new address was served, and a restore kept it |
| Back up and restore | Yes, also between releases | Restored twice | Passed. So did 17 random histories of 70 changes, backups, restores and lost disks, with a balancer up and no traffic |
| One, two or three disks lost; all rebooted | Three times each | Controllers killed 0.7 s and 2.5 s into the recovery | Passed. Changes waited 3.5 s at most |
| Every controller's and balancer's disk lost | With and without `--bootstrap` | No | Passed. A drain that was newer than the backup was kept |
| Found again without a controller that cannot be replaced | Three times | Controllers killed likewise; and from the top before the restore | Passed, but from the top [the second backup erases the first](bugs/second_backup_erases_the_first.md) |
| Replace a controller at a new address | All three in turn | After one restart; the new one killed four times | Passed. `doctor` fails on other hosts until their `fleet.toml` is edited too |
| A drain of 25 s through a recovery, a restore or a rotation | Yes | | The first reset came after 25.5 to 25.8 s |

## The package under real systemd

| Run | Result |
| --- | --- |
| The command of [Testing](../docs/testing.md), on Debian 12 | Failed: its default kernel is 6.1, on which a gate refuses to start |
| With `linux-image-6.12-amd64` as the second argument | Failed: the script drains the only backend without `--force`, which is refused |
| A copy of the script with `--force`, on 6.12 | All passed |
| That copy, upgrading from 0.3.0 | All passed |
| A longer copy: from 0.4.0, a rotation, a certificate, a token, a recovery, back to 0.4.0 and up again | No connection failed. `enable --now` left the newer gate running. The last `hover status` said `NO QUORUM`, under emulation on a busy machine; three such rounds on the tests' hosts did not show that |
| The command as it stands on 4fb4ba6, with the kernel named and the script mended | All passed |

## Not reached

- The remedies of the alerts, and the status page.
- Going back to 0.3.0, and anything with three controllers, under real systemd.
- Upgrades and the way back in a flood.
- Fleets of five or seven controllers, FRR as the router, and real reboots.
