# `hover restore` of a large backup failed, or was committed several times

- **Found by:** Two model testers, on 0.6.1. 0.6.0 has it too.
- **How it showed:** With 13 to 25 MB on two busy cores, the command exited 1 although the restore was committed, or it was committed up to four times. Nothing was lost.
- **Cause:** The command had 5 s, and sent copies without an id to one controller after another.
- **Fix:** The copies share a `request_id`, and the command waits 1 s more for each MiB.
- **Test:** `tests/finds/store/test_large_restore_gives_up.py`, with a stand-in for the controller. The tester's own, with a million prefixes on real controllers, passed in its one run. It takes a minute and depends on the machine's speed, so it is not kept.
- **Not followed up:** One tester saw such a restore never commit on full cores, because the controllers founded a new cluster after 4 s.
