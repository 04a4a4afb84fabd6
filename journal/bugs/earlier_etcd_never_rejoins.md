# A host with an earlier etcd never joins

- **Found by:** A model tester, on 0.5.0.
- **Promise:** P3. operations.md says to start an empty host at a lost controller's address.
- **How it showed:** The controllers ran etcd 3.5, and the new host had 3.4. Its etcd exited once a second for good, and only etcd's own line said "incompatible". No change was lost.
- **Cause:** The controller joined the running cluster as a learner. A cluster's version only rises, and etcd refuses a member below it.
- **Fix:** No member joins a running cluster. The controllers [found a new one](../disposable-etcd.md), which takes its lowest member's version. That also ends the promotions that etcd 3.5.16 does not store.
- **Test:** `tests/finds/store/test_earlier_etcd_never_rejoins.py`, with a script for the earlier etcd. The same steps ran once with 3.5.16 and 3.4.23.
- **Cost:** Changes wait about a second when a controller returns. A fleet whose upgrade is not finished still has the fault.
