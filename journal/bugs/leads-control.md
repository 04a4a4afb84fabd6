# Leads and admitted limits of the control plane

Each was read out of the code or the documents of 0.4.0, and had no test. This says what became of it.

| Lead | Now | Evidence |
| --- | --- | --- |
| An id is reused too soon once crashed ids fill the set | Fixed: it rests for three hours | [reused_id_strays](reused_id_strays.md) |
| A backend's reboot is missed if all controllers restart across it, so its id passes for clean | Not reached. It matters only once every id has been used. The controllers' `recollection` file could keep each gate's life | |
| `settings --force` resets connections, and the guarantees did not say so | Fixed in the guarantees. It is what the flag is for | [Guarantees](../../docs/guarantees.md) |
| With two disks lost, a change that no reachable balancer got is lost | It comes back from any backup that has it, even after later changes. With none it has no fix: the controllers would have to refuse every change while any balancer is down | [merging-histories](../merging-histories.md), [refounding](../refounding.md#what-has-no-fix) |
| Power cuts were never tested | Partly. Tests kill every process and void the seals. None drops writes that were not synced | `test_all_three_lose_power`, `test_control_recoveries.py` |
| A machine that is resumed with its memory defeats the seal | No fix: nothing in it can tell that it went back | [refounding](../refounding.md#what-has-no-fix) |
| Only etcd 3.4 has been run | Still so. The manual says it | |
| After all three reboot, or one while another is down, changes wait for all three | No fix that keeps the promise. A rebooted disk cannot prove that it is not an old copy, so the missing one may hold the only copy of a change. `--bootstrap` is the operator's way to go on without it | `control_rejoin_test.cpp` |
| A retry that is older than 10,000 requests applies again | No fix with a bounded log, and the API's reference says so. The commands cannot do it, since their requests expire within 5 s | [late_first_try_undoes_undrain](late_first_try_undoes_undrain.md) |
| `settings`, `stamps` and `--deadline-s` are unguarded while 0.3.0 nodes remain, as is upgrading a gate in a flood | Not reached. The changelog warns of them | |
| After a recovery one member acknowledges changes alone | Fixed, but for a controller of 0.4.0 | `test_nothing_is_acknowledged_from_one_disk` |
| A seal of over 4,096 bytes keeps a member from starting | Fixed | `SealedFolder.SealOfAnySizeIsOnlyVoid` |
| A disk that is full for a second voids a good seal | Not a bug now, by reading; it was not run. A seal is written in place, two anchors take turns so that a failed write leaves the last good, and etcd's exits no longer break it | `EtcdFolder::seal` |
| A shrink with leavers on 0.6.0 and `--bootstrap` loses their changes | Not seen in four runs, with a kept or an empty disk and running or frozen leavers | |
| A restore calls off a service's `closing` | Not seen with a backup from before the removal or during it, nor after a loss of every disk. A removal that only a backup has is held, as documented | |
| Controllers on 0.6.0 lose every disk while an upgraded balancer has yet to fetch its blocks | Real: changes get 503, since they cannot fetch a set without its blocks. Upgraded controllers recover, and the changelog says to upgrade them first | `test_older_controllers_wait_for_blocks.py`, marked |
| A first try that is delivered late undoes a later change | Fixed | [late_first_try_undoes_undrain](late_first_try_undoes_undrain.md) |
| Changes of etcd's members get only 500 ms | Fixed | [far_controller_never_rejoins](far_controller_never_rejoins.md) |
| With five or seven controllers, a recovery needs all disks but one to be empty | Fixed: a founding takes the best of any disks. With five, only the rejoin has been run | `may_found`, [two_of_five_never_rejoin](two_of_five_never_rejoin.md) |
| A controller that is far from etcd's leader loses every compare-and-swap under steady changes | Not reached. It would answer 503 and lose nothing, and the commands go on to the next controller | |
