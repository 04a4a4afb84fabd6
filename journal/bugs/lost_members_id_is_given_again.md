# A recovered store gives a lost member's id to another backend

- **Found by:** Reading the code.
- **How it showed:** A store came back from old disks or an old backup, without its latest members, and gave the next backend the first of their ids. Their clients' packets then went to that backend's gate. Once the lost members returned, the id was [contested](../records-and-their-join.md#one-id-for-two-gates).
- **Cause:** Every history gives out ids in the same order.
- **Fix:** After a recovery that may have missed changes, or a join that brings more members, new members skip 512 to 1,023 ids. The number is random, so that two such recoveries differ too.
- **Not built:** Taking no `add` until every balancer has been heard, since one dead balancer must not stop changes. An id drawn from the address, since every small fleet would then have tables for 16,384.
- **Cost:** Ids have a gap after a power cut, as they have after deploys. A lost member that is added again by hand never gets its old id by luck, so its packets need lookups until it is next drained.
- **Status:** Open if a store starts afresh and adds backends before it has any copy, if every balancer has an old disk, if over 512 additions were lost, or once all 16,384 ids have been used. Connections with a contested id then need lookups, which [silent gates' programs answer](lookups_need_the_process.md#the-fix).
- **Test:** `tests/finds/store/test_lost_members_id_is_given_again.py`.
