# Copies of a SYN meet two tables, and two backends answer

- **Found by:** A model, from the limits listed in [Ranking evidence](../ranking-evidence.md#copies-of-a-syn).
- **How it showed:** On 0.5.0, two backends answered 21 of 40 phones whose copy came by a balancer that lacked an undrain, and 11 of 40 after two changes of weight.
- **Cause:** Only the balancer that placed the first copy knew where it went, and a slot remembered one former owner.
- **Fix:** A gate that has bounced a SYN drops a copy from another balancer, and a slot remembers two former owners. See [Copies of a SYN](../syn-copies.md).
- **Test:** `tests/finds/placement/test_syn_copies_meet_two_tables.py`.
- **Status:** Open for copies that come on the two sides of a partition, and for [round trips of over 3 s and the largest floods](../syn-copies.md#what-is-left).
- **Built and rejected:** Waiting on both sides ends it, and costs every new client 3 s whenever a balancer and a backend are down. See [the trials](../placing-trials.md).
