# Growing to three controllers in format 1 makes two clusters

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** One controller grew to three before `hover upgrade finish`. The new two founded a cluster while the old one's etcd resumed as a cluster of one. At their next restart they joined that, and every change since was gone.
- **Cause:** There were two ways to grow, by learners and by a founding, and they raced. A cluster with too few voters still passed for a quorum.
- **Fix:** It no longer does, so a founding is the only way. Nor does a member join such a cluster of an older release, once it has been in a later one.
- **Test:** `tests/finds/upgrade/test_growing_in_format_1_loses_changes.py`.
- **Cost:** Changes wait until all three run, as they do in format 2.
