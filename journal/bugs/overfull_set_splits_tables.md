# Balancers built two tables from one version of an overfull set

- **Found by:** A model tester, on c9ce962.
- **Promise:** The one idea.
- **How it showed:** A join left 16,385 members, so two shared an id and one had no entry. When the other was removed, a node that read the whole copy gave the entry to the first, and one that read only the change did not.
- **Cause:** Reading only the rows that differ assumes that no other member has their ids.
- **Fix:** While a view is overfull, the next is read whole.
- **Test:** `Views.NodesAgreeOnAMemberThatAJoinHadNoRoomFor`.
