# A restore can finish an upgrade that nobody finished

- **Found by:** A model tester, on 0.6.0.
- **Promise:** B12, N15, N16.
- **How it showed:** In the middle of an upgrade, the controllers lost their disks and a backup in format 1 was restored before any balancer was back. The fleet was then in format 2, and the command did not say so. A balancer of 0.5.0 returned, stayed on its old set, and got no further change. The manual's fresh start for a controller that cannot be replaced did the same after a power cut.
- **Cause:** An empty disk starts in format 2, and `Handover::is_due` falls back only while the store is blank and a peer or a balancer shows format 1. The restore imports the backup, which ends that, and nothing calls `obstacle_to_finishing`.
- **Test:** `tests/finds/control/test_restore_finishes_an_upgrade.py`.
- **Status:** Open. A blank store could refuse a backup in format 1 until it has heard a balancer, or the operator forces it.
