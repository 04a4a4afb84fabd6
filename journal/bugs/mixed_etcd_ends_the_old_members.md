# Nothing kept etcd 3.4 and 3.6 apart

- **Found by:** Reading etcd's source. 3.6 announces itself by a request on which 3.4 panics, so one upgraded host would end the other two members again and again.
- **Cause:** No controller knew the others' versions.
- **Fix:** Reports carry the version. A controller whose kind is the rarer one, or the newer in a tie, starts no member and says why. It still hands over its copy, as one with a broken etcd does. One with 3.6 hears the others before it returns to a cluster, or waits 2 s.
- **Test:** `tests/finds/upgrade/test_mixed_etcd_ends_the_old_members.py`. We had no build of 3.6, so a stand-in names that version and runs 3.4. The panic itself has never been seen here.
- **Cost:** One more run of `etcd --version` at each start.
- **What is left:** Controllers of 0.6.0 report no version, and a fleet in format 1 sends no reports. That test is marked.
