# Each refresh of a block list grows etcd's memory

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** 300 refreshes of 50,000 IPv6 addresses took etcd from 29 MB to 624 MB, which it kept.
- **Cause:** etcd's snapshots are counted in entries, whatever their size. Ordering only a digest through etcd could commit bytes that no majority holds.
- **Fix:** The controller that writes a record follows it with one empty Raft entry for each 2 KiB, so large entries leave etcd's memory sooner. In two runs, 60 more refreshes then added 3 and 7 MiB.
- **Not built:** Founding a new cluster every so many megabytes. That would stop changes, for seconds with a large store.
- **Cost:** About 400 more calls to etcd for each refresh of that list, in the background. A record under 2 KiB draws none.
- **Test:** `tests/finds/store/test_feed_refreshes_grow_etcd.py`.
- **On overloaded cores** that test's commands run out of time. The runner had recorded 13 s of CPU for it, where it takes 86 s, and so kept too few cores for it. Linux had not counted the daemons that ended with their namespace. They are now reaped first.
