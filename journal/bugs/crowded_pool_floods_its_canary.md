# A pool that was only crowded gave its clients to a canary

- **Found by:** A model tester, in [a fix](cap_strands_phones_beside_room.md) before it was released.
- **How it showed:** Under `--balance connections`, with roomy caps and a surge, a canary of 1% got 2,460 of 3,000 clients.
- **Cause:** Twelve refusals were taken for a full pool. But gates also refuse while they are over their bounds, and a bounce does not say why.
- **Fix:** A SYN leaves a pool that way only under `--balance weight`. Having gates say why would not help while some run 0.6.0.
- **Test:** `tests/finds/balancer/test_crowded_pool_floods_its_canary.py`.
- **Cost:** Under the other policies, a burst can still connect more clients to a capped pool than it has places for, until the next poll. `test_second_capped_pool_strands_phones.py` has a marked case of that.
