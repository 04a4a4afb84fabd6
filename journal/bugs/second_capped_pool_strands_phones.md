# A burst still stranded phones beside a second capped pool, or a dead backend with no cap

- **Found by:** A model tester, in [a fix](cap_strands_phones_beside_room.md) before it was released.
- **How it showed:** About 40 of 120 phones connected and hung, although a pool with no cap served their port.
- **Cause:** A SYN left a capped pool for the first other one, capped or not. And a dead member with no cap made its pool count as uncapped.
- **Fix:** Only members that take SYNs count. Pools with no cap get all that others pass on, if they have half of the parts that are left.
- **Test:** `tests/finds/placement/test_second_capped_pool_strands_phones.py`.
- **Cost:** Capped pools with room then get none of it. If they have most of the parts, a burst can still overfill one until the next poll.
