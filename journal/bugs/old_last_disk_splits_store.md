# A last disk on 0.4.0 split the store in mid-upgrade

- **Found by:** A model tester, on 27769f6.
- **Promise:** B11, P7, K6.
- **How it showed:** Two of three controllers had been upgraded. All three crashed, and the upgraded ones lost their disks. The fleet recovered, and then lost a third of the adds that it acknowledged, with no further fault. The members of etcd held chains of different lengths. 0.3.0 on the last disk did the same. Nothing was lost if that controller had not crashed, or had been upgraded.
- **Cause:** [0.4.0's own bug](last_disk_splits_store.md). Its `--force-new-cluster` drops the log's last entry, whose effect its database keeps, and the newcomers replay the log without it. In a trace with no requests, the old member had records 1 to 4. The other two had only a whole record 4 of their own, which fits a controller that found its store behind the fleet's set. Each member judges a compare-and-swap by its own copy, so there were two chains from then on. The audit misses it, since the member that differs is the old one.
- **Fix:** A learner beside a lone voter compares their heads before it takes its vote (`daemon/controller/learner_check.cpp`). If it lacks records, it sends a transaction that adds them where the head is its own. The voter has passed that head, so only the learner's copy is altered. The transaction is in the log, so those that join later are mended too. A change that comes between the read and the write costs another round.
- **Why not refuse to join:** A learner could see that its head is not the old member's. But the old controller would go on acknowledging changes from one disk, and once upgraded it would wait for voters who can only replay the same log.
- **Cost:** The members' revisions can differ by a few, so a compaction that the old member names fails on the others, until the next.
- **What is left:** If the first to join is on the old release too, the bug is all that release's, and the store splits as before.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/control/test_old_last_disk_splits_store.py` at 63c55b6.
