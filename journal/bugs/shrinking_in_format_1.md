# Before an upgrade is finished, dropped controllers go on taking changes

- **Found by:** A model tester, on 0.6.0.
- **Promise:** P1, P2, and the last row of the manual's table of recoveries, which is said to apply in format 1 too.
- **How it showed:** Three controllers shrank to one. The one that stayed was `READY` at once, as a member of the old cluster, and had no quorum for 97 s after the others were stopped. If its host had rebooted, it founded a cluster of its own while the others kept theirs. A change that they acknowledged was lost, in one run even though a balancer was up. Shrinking five to three likewise left two dead voters in etcd.
- **Cause:** `EtcdMember` has nothing like `Leavers`. A proven disk resumes with etcd's old members, whatever `fleet.toml` lists. Any other disk founds alone, since `all_heard` counts only the new list.
- **Fix:** The one that stays first joins the old cluster, as a learner if need be, and then removes the unlisted members from etcd before it serves. So the leavers need no new code, and Raft hands over every change. It knows of them from the list that it last served under, or from their greetings. Until it has joined them it founds nothing, unless it is given `--bootstrap`. Refusing a shorter list would have broken the manual's steps.
- **Cost:** If the leavers could have a quorum and have none, put the old list back until they do, or give them up. A founding in format 1 comes no sooner than 1 s after a start.
- **Test:** `tests/finds/upgrade/test_shrinking_in_format_1.py`.
