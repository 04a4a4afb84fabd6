# A restore can finish an upgrade that nobody finished

- **Found by:** A model tester, on 0.6.0.
- **Promise:** B12, N15, N16.
- **How it showed:** In the middle of an upgrade, the controllers lost their disks and a backup in format 1 was restored before any balancer was back. The fleet was then in format 2, and the command did not say so. A balancer of 0.5.0 returned, stayed on its old set, and got no further change. The manual's fresh start for a controller that cannot be replaced did the same after a power cut.
- **Cause:** An empty disk starts in format 2, and `Handover::is_due` falls back only while the store is blank and a peer or a balancer shows format 1. The restore imports the backup, which ends that, and nothing calls `obstacle_to_finishing`.
- **Fix:** An empty store takes a backup in format 1 only if `hover upgrade finish` would pass, with at least one balancer heard. Otherwise it answers 503, and says to start a balancer or use `--bootstrap`. The test demanded that the first restore succeed; it now accepts that refusal, and its last check is unchanged.
- **Not built:** Going back to format 1 on the backup's word. If the fleet had finished its upgrade since, changes made before a balancer returned would be dated by counters, and lose to older ones.
- **Cost:** That refusal. `--bootstrap` still founds a fleet in format 2 if no node shows format 1, so the manual says to start a balancer first.
- **Test:** `tests/finds/upgrade/test_restore_finishes_an_upgrade.py`.
